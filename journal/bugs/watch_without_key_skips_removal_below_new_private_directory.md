# A watch without a key skipped a removal below a new private directory

Found by a tester, a model. During `rm -r sh010; cp -a new sh010`, a resumed watch never reported the removal of the old manifest.

- **Cause.** The present permissions of a path hid an event, although another directory had had that path.
- **Fix.** A removal ignores the directories that have taken their paths since.
- **Test.** [watch_without_key_skips_removal_below_new_private_directory.py](../../test/cases/scripts/watch_without_key_skips_removal_below_new_private_directory.py).
