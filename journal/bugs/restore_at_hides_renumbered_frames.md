# `restore --at` hid renumbered frames

Found by a tester, a model. 19 of 19 paths gave ENOENT during the restore.

- **Cause.** Every file that another path needed was first renamed to a temporary name.
- **Fix.** Such a file gets a temporary hard link, and its path is replaced in one step. If it was also overwritten, its old path shows its earlier content until then.
- **Test.** [restore_at_hides_renumbered_frames.py](../../test/cases/scripts/restore_at_hides_renumbered_frames.py).
- **Cost.** Those files are marked as hard-linked, and so keep an owner of their own.
