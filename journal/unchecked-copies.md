# A residency rule does not wait for a sweep of all copies

`enforced` waited for a sweep of every store that had started after the rule: 15 to 30 hours at the studio's size. That sweep deletes the copies that the namespace does not list.

| Option | Result |
| --- | --- |
| Send the volumes the IDs of the matching files | It misses the chunks of killed writers and failed saves, which no file names. That would weaken the promise |
| Sweep only the IDs since the last sweep | A move or a later replication stores an old ID |
| **A list of the copies that the namespace has not declared needed** | Each copy is checked once after it is stored, and the list stays as short as the writes in progress |

A copy that was needed once leaves through the deletion queue, for which the rule already waits. Three cases break that, and each has its answer.

| Case | Answer |
| --- | --- |
| The copy is deleted and stored again during its check | A mark has the store's count of changes, and only a later check clears it |
| A drop spares a copy with a newer stamp, which placement then never lists | A deletion whose condition fails marks the copy again |
| The disk or the namespace is rolled back, or the store is from before the list | The leader requires one sweep of that whole store, which also marks each undecided copy |

The old condition still suffices, so the new one can only shorten the wait. It costs the meta nodes one read per stored fragment, about 9,000 a second at a site's
peak, of recent keys. A disk that is restored to a snapshot from after the leader's last poll can keep the deletions of that interval undone until its next sweep.

A rule that excludes the bucket still waits for a listing of all its chunks.

On a dev cluster with 200,000 copies per volume, a rule for 20 files was `enforced` after 52 s before and 19 s after. That is one run each, on three cores that
both clusters shared. The earlier sweep's limit alone accounts for 17 s there.

`test/placement/residency-benchmark.sh` then ran both builds at once, each on 16 cores of a 32-vCPU VM, on tmpfs. The rule excludes the site that wrote its files, which are chunks of 256 bytes.
The figures are the seconds from `policy apply` until `wait` returned.

| Other files | Matched files | 846fced | Now |
| --- | --- | --- | --- |
| 1,000 | 20 | 9.0, 8.9 | 9.1, 9.9 |
| 1,000 | 10,000 | 27.9 | 25.6 |
| 300,000 | 20 | 34.7, 21.8, 22.6 | 10.9, 16.7, 16.8 |
| 300,000 | 10,000 | Not reached in the run's 250 s | 26.4 |

With 10,000 matched files the size of the store added under a second. With 20 it added 1 to 8 s, against 13 to 26; that remainder was not traced. Larger stores were not measured.

Two steps still grow with more than the matching files: the listing above, and a read of all retained versions.

A third was the compaction of each meta node at an excluded site, which could rewrite the whole namespace, one node after another. Inline bytes are only in the tables from `0x40` on, so it now compacts only those. The gain was not measured.
