# What the fixes left out

A model sorted the lines of [bugs/](bugs) that say "Not covered", "Limits" or "What remains". Each one that it reproduced is a
[known issue](../docs/known-issues.md), or has been fixed since. The others are below, by the name of their file.

## May break a promise, but not reproduced

| Remainder | File | Tried |
| --- | --- | --- |
| `..` in a symbolic link uses the old parent | `moved_working_directory_keeps_old_parent` | Twice; it held |
| A dead descriptor after two exchanges in one round trip | `lagging_rmdir_hides_another_directory` | No |
| ESTALE from `link`, and EBUSY from `rmdir`, after an ancestor's move | `link_gives_estale_after_one_chmod`, `rmdir_gives_ebusy` | Two and four times; both held |
| Of two sites without a bucket, a cut-off owner revokes the other's locks | `returning_owner_revokes_healthy_site` | Once. It does after 30 s, as the manual says, and the former holder changed nothing |
| A clone leaves an unlisted copy | `hedged_save_leaves_an_unlisted_copy` | No |
| A watch reveals names once a move's history has expired | `watch_cursor_reveals_names_from_outside_subtree` | Once, 12 s after two moves under `keep_versions: 0`; it held |
| A call waits behind an `fsync` that starts just after its lookup | `change_waits_behind_fsync` | No |
| A close breaks a lease that another thread has just taken | `close_breaks_own_lease` | No |
| A daemon saves after a lost lock whose descriptor is above that of its data file, or a lost shared lock on a non-empty, read-only lock file | `daemon_saves_after_lost_lock` | No |
| Removing over 4,096 xattrs saves a file early | `many_xattrs_publish_partial_file` | No |
| `O_TRUNC` without `O_CREAT` recreates a file that its mount is unlinking | `open_during_unlink_recreates_file` | Seen in 1 of 300 runs, and not again |
| A create gives ESTALE after another mount's unlink | `create_beside_rename_and_unlink_gives_estale` | No |
| A rename counts a corrupt copy | `overwrite_reuses_corrupt_chunk` | No |
| A retired site that reaches neither a site nor the bucket still serves | `fenced_site_passes_sync` | No |

## Break no promise

| Reason | Files |
| --- | --- |
| Only a program of an earlier release, or a caller that the mount cannot inspect | `commands_write_through_read_only_bind_mount`, `former_owner_changes_mode_through_descriptor`, `large_policy_fails_subtree_mount_saves`, `restore_reveals_history_from_private_directory`, `save_by_name_changes_another_users_file` |
| More than one location is lost, or the loss is documented | `loss_of_one_of_two_sites_fails_all_saves`, `unmounted_site_discards_offline_saves`, `site_recovery_forgets_pins` |
| An operator's error, or one that `status` reports | `old_revocation_list_undoes_revocation`, `unwritable_state_directory_is_not_reported`, `volume_backup_stays_unadopted` |
| A delay or a cost within the promises | `lagging_site_ignores_sticky_bit`, `delegations_reveal_changes_outside_subtree`, `missed_fragment_waits_for_rebalancing`, `hard_links_make_scans_quadratic`, `pin_of_renamed_directory_cannot_be_ended` |
| Nothing promises otherwise | `lock_of_expired_file_gives_enoent`, `exit_unlocks_before_guarded_save`, `root_squash_skips_checks`, `commands_refuse_valid_use`, `watch_without_key_misses_copied_tree`, `checker_had_blind_spots` |
