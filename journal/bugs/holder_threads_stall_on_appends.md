# Concurrent appends of a lock holder's threads stall

- **Found by** a model that did not write the change. At 0629dfd, which mirrored no append, the 60 appends took 9 ms.
- **Symptom.** Two threads made 30 appends each, through opens of different versions. Their durations added up to 19 s, and the longest was 4.3 s. No line was lost.
- **Cause.** A WRITE keeps its partial page locked, and each WRITE waited for the invalidation of the other's page until a timeout.
- **Fix.** An append skips the mirrors if one of them has an append in progress. The members then differ, so their saves change only the bytes that were written.

  | Option, on a loaded machine | Sum of 60 appends | Longest |
  | --- | --- | --- |
  | A timeout of 100 ms for evictions | 24 s | 0.9 s |
  | No eviction of a write-only mirror | 23 s | 3.9 s |
  | No wait for a write-only mirror's pages | 0.2 s, but 17 to 19 s with `O_RDWR` | 0.1 s, or 4.8 s |
  | Concurrent appends skip the mirrors (chosen), 14 runs | 0.1 to 3.4 s | 0.1 to 0.5 s |

  In 12 runs of 600 appends, the sum was 0.3 to 5.8 s, and the longest 2.5 s.
- **Open.** Each descriptor can lack the other's concurrent appends until its next lock, as at 0629dfd. Where a mirrored append overlaps the start of the other's call, a timeout still expires.
- **Test.** `test/cases/scripts/holder_threads_stall_on_appends.py` checks that no line is lost. The durations and the missing lines depend on scheduling, and have no test.
