# Tests on older kernels

1c2dda9 lost a record-lock update, and published partial files after concurrent closes, on Linux 6.1. A developer, a model, repeated those
tests with `test/kernels/run.sh`. The guests had 4 emulated cores instead of 8, on a host with a load average of up to 450.

| Kernel | Tests | Result |
| --- | --- | --- |
| 6.1.187 | `RecordLocksLoseNoUpdate`, `UnlockSavesRecordInWriteback` | 5 of 5 runs passed |
| | `CloseOfCopyRacesWithLastClose`, 1,000 files each | 3 of 4 passed. In the other, lookups gave EIO after 30 s without an answer of the meta node |
| | `TestLockedRanges`, `TestLockedDrafts`, `TestSharedFiles`, and `TestClose` without `ReopenAfterClose` and `Interrupts` | Passed once |
| | The rest of `TestLastClose` | A site was unreachable for minutes, and 11 subtests failed. The guest later made no progress for 6 minutes, and was stopped. Twice more the cluster did not start |
| | `TestLiveFiles` | The cluster did not start, twice |
| 6.12.111 | The same part of `TestClose` | 12 of 13 passed. A save of `RenameAndLinkCommitOpenFile` exceeded `save_timeout` |
| | `RecordLocksLoseNoUpdate`, `UnlockSavesRecordInWriteback` | Passed once |
| 6.12.111, 5.10.223 | Other runs of the tests of the first two rows | The cluster did not start within 90 s |

None of these runs showed a lost update or a partial file. [A new script](bugs/old_kernel_delays_mapped_stores.md) did, on 6.1 and 6.12, and passes on 6.12 and 5.10 with its fix.

The cause of the timeouts is not proven. The guests had little or no idle time and logged failed connections, so TLS handshakes probably exceeded their 5 s and were repeated.

## 6.1.187 again, at d41e4049

One run on four emulated cores, which other tests shared for its first minutes.

| Tests | Result |
| --- | --- |
| `TestLockedDrafts`, `TestLockedRanges`, `TestSharedFiles`, `TestOverlappingOpens`, `TestWriteOnlyHandles`, `TestWrites` | Passed. `WriteFlagsSelectAppends` needs Linux 6.9, and was skipped |
| `TestLiveFiles` | 5 of 6 passed. In `IntervalFollowsTheSitesOpenLogs`, which closes 500 logs, a close gave EIO, and the mount's log shows failed saves being committed later. A timeout is likely, and was not shown |
| `TestStage` | 12 of 15 passed. The others waited for a failpoint, which the script's build lacked. It now has the tag, and was not run again |
