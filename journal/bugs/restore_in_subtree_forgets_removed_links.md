# Open: `restore` in a subtree refuses a version after 16 removed links

- **Found by** a developer, a model, by testing what [an earlier fix](restore_is_refused_inside_subtree.md) left out.
- **Symptom.** After 20 removals, the version of the eleventh name was "from outside the subtree" (R19).
- **Cause.** An inode lists only its first 8 and last 8 removed links.
- **Fix.** None was tried. The list needs a table of its own, since it is part of the inode's value.
- **Test.** `test/cases/scripts/restore_in_subtree_forgets_removed_links.py`, expected to fail. Its control holds.
