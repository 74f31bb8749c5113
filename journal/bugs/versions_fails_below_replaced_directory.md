# `versions` failed below a replaced directory

Found by a tester, a model. It said "not a directory" once a file had the name of the removed directory.

- **Cause.** The search for the deepest directory continued only after ENOENT.
- **Fix.** [The new walk](dotdot_after_symlink_hits_wrong_tree.md) stops at the first element that is not a directory.
- **Test.** [versions_fails_below_replaced_directory.py](../../test/cases/scripts/versions_fails_below_replaced_directory.py).
- **Cost.** None.
