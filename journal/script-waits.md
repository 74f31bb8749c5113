# Waits and failpoints in the reproduction scripts

## Problem

Three of six full runs failed because one or two of about 400 scripts failed once. Two habits made a script depend on the machine's speed:

- A sleep stood for an event. A leader counts a peer's silence in its own heartbeats, so on starved cores it needs more than the
  9 s that scripts allowed for detecting a cut.
- `wait_until` returned false on a timeout, and 38 calls discarded that.

A sleep also hid the opposite fault. `create_during_rename_erases_content` slept for half a round trip, and skipped the round if it missed the race.

## Changes

The counts are of the scripts that existed before the change.

| | Before | After |
| --- | --- | --- |
| Calls of `sleep` | 326 in 222 files | 266 in 190 files |
| Sum of literal sleeps below 100 s | 1,746 s | 1,358 s |
| Waits whose timeout is ignored | 38 | 29, as `poll_until`, 5 of them new |
| Scripts that order a race with a failpoint | 0 | 9 |

- `wait_until` raises. `poll_until` returns the result. Its result is discarded only where the following check judges the state, or
  where one build never reaches it, such as a deletion by a sweep. Raising there would turn BROKEN into a script error, or fail a correct build.
- `event_helpers.py` waits for a detected cut, a reconnection, a reload of the configuration, the end of a lease, a leader and a system call.
- `status` omits a leader during an election, and a figure if the nodes take over 2 s to answer. `known16_unmounted_disks_discard_saves`
  failed on that once. Twelve scripts now wait for the field.
- Two scripts gave a command 3 s, and failed on starved cores: `site_rebuild_is_not_audited` and `watch_cursor_reveals_names_from_outside_subtree`.
- `internal/core/failpoint` holds a goroutine until a script removes a file. Files need no listener and no thread, and work while the
  process is cut off. The steps are `before-change`, `before-create`, `before-save` and `before-store`, in `internal/fsclient`.

## Checks

Most scripts ran six at a time on three cores, at a load average of 100 to 390.

- **Changed scripts, and users of changed helpers:** 164 runs. Besides the failure of `known16` above, `second_open_misses_mapped_store` never reached `before-store`,
  because its merge first reads from the paused volumes; it uses `before-save`. `deep_tree_blocks_stream_permanently` did not finish its setup in 400 s, and passed in 144 s beside two others.
- **Unchanged scripts:** 106 of those that read no clock ran once. The two with a limit of 3 s failed, and a cold `go build` in a third took over 400 s.
- **Old builds:** of 60 changed scripts, 53 report BROKEN on 846fced or 1c2dda9, with the failpoints added to those sources. They include all nine that use failpoints.
  The other seven give the same result there as before the change, so those builds say nothing about them: `append_after_extension_fails_in_outage`, `lock_waiter_revives_failed_save`,
  `offline_unlink_publishes_unreadable_version`, `old_fence_stops_surviving_site`, `outdated_heir_retires_current_site`, `rolling_remount_deletes_namespace` and `unlink_hands_file_to_lost_site`.

A wait can cost a script its bug. With the detected cut in place of 9 s, `exclusive_create_succeeds_twice_after_outage` passed on 1c2dda9 in its one run.
It keeps the 9 s and then waits, and is BROKEN in 2 of 2. `partial_update_saved_after_write_error` is BROKEN in 2 of 3.

## Sleeps that remain

In most, elapsed time is the subject: a window in which nothing may happen, a cache's lifetime, a bound, or the pace of a workload.
These stand for events that nothing exposes:

| Event | Scripts | On a slow machine |
| --- | --- | --- |
| The volumes' stamps cover a save | `known16_*`, `forked_site_*`, `unmounted_*`, `rolling_remount_*`, `second_restore_on_empty_volumes_waits` | May miss the bug |
| A call is in the middle of its round trip | `rmdir_gives_ebusy`, `moved_directory_gives_estale`, `killed_exclusive_create_leaves_empty_file`, `fsync_helpers` | May miss the bug |
| The kernel has sent RELEASE | `samba_overwrite_tears_open_reader`, `reopen_through_proc_erases_later_save` | May fail |
| Each volume and mount has noticed a restart or a loss; `status` shows only the leader's view | `start_bucket_proxy`, `attach_faulty_disk`, `partial_overwrite_fails_when_a_holder_is_down`, `empty_founder_acknowledges_lost_saves` | May fail |
| A repair has ended, where the bug is that no command reports it | `corrupt_archive_is_never_replaced`, `lost_site_copies_are_not_audited`, `repair_without_owner_protects_nothing` | May fail |

## The share of `priority: high`

`presync_priority_is_ignored_under_backlog` requires 60%, and the weights give 76%.

| Conditions | Share of `high` |
| --- | --- |
| Alone on three cores, two runs | 76.6% and 76.1% |
| Beside six other scripts on those cores, with a busy disk | 60.02% |

In the starved run the volumes stored less than they received in most samples, so the link was not the bottleneck, and too few samples counted.
The script judges the totals, which include the stalls. It has a time bound, so the test runner gives it cores of its own.
A disk that is slow for the whole run can still fail it.

## Review

A model that wrote none of these changes read them, and found six scripts less strict. Their earlier sleeps or bounds are back: `killed_close_replaces_later_save`,
`partial_update_saved_after_write_error`, `offline_mode_misses_waiting_close`, `site_recovery_forgets_pins` and `oversized_record_survives_upgrade`.
`killed_writer_misjudged_beside_idle_open` now allows the 5 s of P4, where it had slept for 1 s.
