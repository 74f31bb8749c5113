# `restore` refused valid requests on a subtree's mount

Two leads of developers, models, that another reproduced. Without a key, `restore` and `versions` failed if a directory above the subtree had mode 0750.
`restore --at` called a version "from outside the subtree" after its file had been linked and its first name removed.

- **Cause.** The planner checked permissions from the root of the namespace. A version's earlier path was traced only from the file's present names.
- **Fix.** The ancestors of the subtree are exempt. From cluster version 4 an inode lists where and when its hard links were removed.
- **Not covered.** The list keeps the first 8 and the last 8 removals. A version that only another removed name had is still refused.
- **Test.** [restore_is_refused_inside_subtree.py](../../test/cases/scripts/restore_is_refused_inside_subtree.py).
