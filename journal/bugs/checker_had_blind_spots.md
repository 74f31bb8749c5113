# The history checker had blind spots

- **Found by** a model that reviewed `bench faults`.
- **Symptom.** A run of 500 faults passed on a build in which testers then found 170 failing cases.
- **Cause and fix.** Each row has a planted violation.

| The checker or its workload | Now | Test |
| --- | --- | --- |
| Never used fsync, an unlock or a range lock | Half of the appends and updates, and some frames, end with that call; the close follows up to 0.5 s later | `TestFailedCopyAndFailedCommitAreRecorded` |
| Hid errors of `copy_file_range` | Records them | The same |
| Discarded failed saves whose kept bytes were corrupt | Records a violation | `TestCorruptKeptBytesAreAViolation` |
| Accepted a close that failed at once in a short cut | Requires 27 s of outage, in the client's own directories | `TestCloseMustWaitForAShortCut` |
| Accepted any failed read of another site's file at a cut-off site | Each client pins one, which must stay readable | `TestCutOffSiteMustServeAPinnedFile` |
| Excused saves from before offline mode | Excuses only those that end after the successful command started | `TestOfflineModeExcusesOnlyTheLossOfItsOwnSaves` |
| Gave a follower's fault the 4 s of an election | Asks who leads | Not planted: it changes what a run records, not the check |
| Repeated `fsck` until it passed | Fails for a chunk without an intact copy, and for any problem in the final pass | `TestFsckMayFindOnlyRepairableDamageAndOnlyAfterAFault` |

- **Not covered.** A file that `place_on` pre-synced, or that is only cached: the history does not show when a site gained or evicted it.
