# Merging locked ranges

## Problem

Two mounts locked disjoint ranges of a file, wrote them and called fsync. Both calls succeeded, and the second version replaced the first write.

## Options

| Option | Result |
| --- | --- |
| Widen every exclusive lock to the whole file | Not built. Disjoint locks would block each other, and SQLite holds them by design. |
| The owner splices the range into the version | Not built. It has no chunk bytes, and an extent cannot name part of a chunk. |
| Merge into the open file's own content | Not built. The kernel's pages and size would be outdated after an fsync, and its next writeback would undo the merge. |
| Commit the current version with the locked ranges over it, from a second buffer | Chosen. The commit is conditional, and is merged again after a conflict. |

The kernel writes whole pages, so a write's range does not say what the application changed. Its unlocked bytes are compared
with the content. If one differs, the writer is not following a range protocol, and its version replaced the file.
That [lost other mounts' ranges](bugs/unlocked_byte_erases_locked_ranges.md), so such bytes are now merged too.

A lock moves the file to the current version while another process of the mount may be writing to an old page. Until the kernel has
dropped its pages, the file keeps its earlier content, and ignores unlocked bytes that only repeat it. Seven processes on three mounts,
incrementing counters in one page, failed 6 of 6 runs without this and none of 12 with it.

A lock at the owner, to keep a distant merge from losing every race, was written and removed: the turn that the owner gives to
a client whose commit conflicts does the same (`DistantMergeIsNotStarved`).
