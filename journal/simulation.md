# The seeded simulation

Real clusters run a few faults a minute and cannot replay a failure. The simulation runs the production namespace
(on in-memory Pebble) and protocol engine on one thread with a virtual clock.

Raft is a model: one log per site, in which a leader change commits a random prefix of the pending proposals, a
deposed leader keeps running on a frozen state, and callbacks lag the state. The real group has goroutines and timers,
so it would have cost determinism. Volumes and clients are models too.

## What it found

| Found by | Fault | Fix |
| --- | --- | --- |
| 8 of the first 40 seeds | A forwarded request carried the engine's cached vector, which lags what clients can read. A manifest could become visible before frames that its publisher had seen. The cause was an optimization: predicting the owner had removed the local Raft commit that served as a barrier. | The predicted path passes a read barrier and reads the vector from the state. |
| 1 of 40 | A restore lost the record that ended a lease, so that lease's uncommitted chunks stayed. Following it up showed a worse case: after an unannounced restore two clients can hold one lease ID. | A recovery ends all of the site's leases. |
| 2 of 1,000 | An owner answered a forwarded commit from a record that a restore lost or forked. Another record took that position, so the caller's vector covered the response and it reported a lost save as durable. | A response carries the hash of its site's head, and the caller checks it. |
| A run with a rule removed | With no peers left, a survey looped forever once the term had ended. 4,000 ordinary seeds had missed it; the altered timing exposed it. | A stopped survey returns. |

The wrong guess behind the third: that the hash chain alone exposes every fork. It protects imports, but vectors
compare positions only, so each acknowledgement of durability needs a hash as well.

After the further fixes in [fault-tests.md](fault-tests.md), seeds 1 to 10,000 passed at 7dd1001 and at 9d6f2be.
At f99868f2 and at 8489b18c all but one of them passed. Seed 5266 is [an open bug](bugs/joining_site_keeps_void_records.md).

## What the random runs do not catch

Each rule was removed in turn, and the 30 default seeds and the scenarios were run.

| Rule removed | Seeds that fail, of 30 | A scenario fails |
| --- | --- | --- |
| The owner catches up to the caller's vector | 30 | yes |
| Borrowed objects return | 28 | yes |
| Request deduplication | 27 | yes |
| Other sites' pins count | 12 | yes |
| Holds end on abort | 9 | yes |
| Retirement adopts the longest prefix | 2 | yes |
| Recovery waits for all peers | 2 | yes |
| A site behind its own stream recovers | 1 | yes |
| A forked site recovers | 0 | yes |
| A move collects the destination's ancestors | 0 | yes |
| Fences are committed | 0 | yes |
| Stability waits until a report is covered | 0 | yes |
| Responses are checked by hash | 0 | yes |

Five rules need an interleaving that 30 seeds do not produce, so the scenarios are not redundant. The first fence and
longest-prefix scenarios passed with their rules removed: heartbeats taught the new leader the fence again, and the
administrator's own site brought the prefix along. Both were tightened.
