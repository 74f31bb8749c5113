# What the bug fixes cost

## Conditions that fixes added to a promise

The IDs are those of [the list of promises](promise-list.md). A condition that only excused a defect is a [known issue](../docs/known-issues.md) instead.

| Promise | Condition | What it prevents |
| --- | --- | --- |
| F2 | An unlock saves only the changes of its holder and that holder's descendants | [A reader's unlock publishing an empty frame](bugs/reader_unlock_publishes_truncation.md) |
| F6 | The output of a pool's terminated idle workers is saved if their job exits with 0 | [The loss of a successful job's output](bugs/worker_pool_discards_output.md) |
| F7 | A background save fails if another version has appeared since its last store | [The replacement of a later save](bugs/background_save_replaces_later_save.md) |
| F19 | A lock is refused while it would change the version of a lost shared lock | [A read of two versions](bugs/lost_shared_lock_reads_two_versions.md) |
| F21 | A site that is unreachable for 30 s can lose its mounts' locks | [Locks that never end](bugs/locks_of_lost_site_never_end.md) |
| F21 | A lost shared lock on a range or on a read-only input blocks no save | [Failing every output of a program that reads under a lock](bugs/daemon_saves_after_lost_lock.md) |
| F26 | The paths of a hard-linked file may have 52 MiB | [Exhausted meta nodes](bugs/hard_links_exhaust_meta_memory.md) |
| G16 | A change below depth 128 needs the owner of its top-level directory | [Trees beyond the depth limit](bugs/concurrent_moves_exceed_depth_limit.md) |
| G16, G22 | While an ancestor's owner is down, a move borrows directories | [The failure of that move](bugs/move_of_shared_tree_needs_lost_site.md) |
| O8 | A retirement needs `--force` unless the heir reaches every other site, and refuses a running site with a file's only instance | [Fencing a healthy site](bugs/failed_retire_fences_healthy_site.md), and [losing that file](bugs/wait_passes_with_one_instance.md) |
| O10 | In offline mode, a change under another site's exclusive lock fails | [A lost update after a revocation](bugs/locks_of_lost_site_never_end.md) |
| O14 | A recovery that would give up saves needs `--restored` | [Losing them to an unmounted disk](bugs/known16_unmounted_disks_discard_saves.md) |
| O14 | A site that loses all meta disks within 250 ms of a `durability: site` save needs `--restored` | [Losing that save to an unmounted disk](bugs/unmounted_disks_discard_last_site_durable_save.md) |
| O14 | A backup of 0.1.0 that the stamps do not recognize needs `--restored` before a peer's state replaces it | [Overwriting another cluster's directories](bugs/foreign_release_directory_is_overwritten.md) |
| C9, C10 | A recovery or a changed symbolic link expires a cursor | [Skipped events](bugs/watch_cursor_skips_after_site_recovery.md), and [events of the wrong tree](bugs/watch_ignores_redirected_symlink.md) |
| C9 | Without a key, `watch` reports nothing below a directory that the user can only search | [Revealing its names](bugs/watch_without_key_misses_searchable_directory.md) |
| R20 | `restore FILE` needs `--version` for a version that had another name | [Restoring a temporary file's partial version](bugs/restore_file_returns_wrong_version.md) |

## Costs that testers measured

Each is one run on three cores of a busy machine.

| Fix | Cost |
| --- | --- |
| [Events for file watches](bugs/file_watch_misses_changes_of_its_own_mount.md) | With 300 older versions of a file open, an append takes 340 ms of the mount's CPU, against 15 ms |
| [A bounded wait for holders](bugs/append_waits_for_stalled_holder.md) | After a needed holder has stalled for 10 s, an append uploads its chunks again: 11 s in all for a file of 1 MiB, and 36 s for 200 MiB |
| [Pins that survive a recovery](bugs/site_recovery_forgets_pins.md) | Each change replicates all of the site's pins: adding 900 sent 39 MB |
| [Stamps that announce saves](bugs/unmounted_disks_discard_last_site_durable_save.md) | An isolated `durability: site` save takes 28 ms instead of 16 ms |
| [A killed mount exits](bugs/killed_mount_waits_for_locked_page.md) | Each mount has a watchdog process, with 8 MB of private memory |
| [Mirroring a lock holder's writes](bugs/lock_misses_write_of_earlier_open.md) | Two saves instead of one. In its developer's run, four threads that wrote one page through both opens made 76 writes a second |
| [No priming because of load](bugs/overloaded_volume_primes_short_links.md) | Not measured: priming takes up to ten minutes to follow a longer route |
| [Denied opens fail a task](bugs/exec_misses_other_refusals.md) | `touch` of one's own read-only file fails its task, because it first tries to open the file |

## Speed at peak

Commits 1c2dda9 and 828c4f9 ran alternately, three times each, on an otherwise idle AMD EPYC VM with 32 vCPUs. Each run was the
[studio's mix](performance-runs.md#publishing-in-a-studios-mix) with 4 mounts per site, on tmpfs. One process then wrote 64 MiB in calls of three sizes, timed without the close.
No run had a wrong read or a failure.

| Figure | 1c2dda9 | 828c4f9 |
| --- | --- | --- |
| Frames/min of 40,000 offered | 28,762; 38,651; 38,831 | 38,784; 38,799; 38,668 |
| Publish p99, ms | 1,690; 634; 566 | 640; 558; 613 |
| Worst publish, ms | 2,530; 706; 717 | 714; 624; 722 |
| Close p99, ms | 1,340; 363; 347 | 332; 326; 324 |
| 4 KiB calls, MB/s | 800; 848; 877 | 56; 58; 65 |
| 64 KiB calls, MB/s | 1,642; 1,841; 1,836 | 130; 208; 313 |
| 1 MiB calls, MB/s | 316; 2,050; 1,563 | 127; 140; 485 |

Publishing is unchanged; the slow first run was the machine's first. Write calls pay for [dropping the writeback cache](draft-authorship.md#the-writeback-cache).

Commits 1c2dda9 and 7e5259e then ran the same mix alternately, on a busier host. No run had a wrong read or a failure, and the ranges overlap.

| Figure | 1c2dda9 | 7e5259e |
| --- | --- | --- |
| Frames/min of 40,000 offered | 27,674; 34,180; 37,770 | 31,165; 38,462; 35,187 |
| Publish p99, ms | 1,670; 1,220; 759 | 1,120; 626; 640 |

Commits 1c2dda9 and 112464a ran it alternately too. Each run was followed by one with six volumes per site, which gives stripes, and `--kill volume`.
No run had a wrong read or a failure. **In the first pair the host withheld about 40% of the CPU time, and both commits missed 5 s.**

| Figure | 1c2dda9 | 112464a |
| --- | --- | --- |
| Seconds that the vCPUs waited for the host | 2,172; 164; 1 | 1,481; 3; 1 |
| Frames/min of 40,000 offered | 9,761; 28,271; 38,718 | 15,444; 38,634; 38,783 |
| Publish p99, ms | 22,900; 4,780; 620 | 11,200; 593; 568 |
| Worst publish, ms | 23,300; 5,550; 668 | 11,900; 656; 604 |
| Worst publish with a killed volume, ms | 13,200; 1,600; 1,030 | 16,300; 716; 755 |
