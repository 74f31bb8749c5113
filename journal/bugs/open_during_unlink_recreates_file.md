# An open during its mount's unlink brought the file back

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** A file was opened without `O_CREAT` during its own mount's distant `unlink`. The close of an append created it again. After any other
  write the close gave EIO, also during a `rename` onto the name, and so did `truncate` (G12, F18). No order of the two calls gives those results.
- **Cause.** `RemoveExpectedInode` and `Rename` (`fsclient/names.go`) list the drafts before the round trip, and `Open` takes no lock of the name.
  So `markUnlinked` misses the new draft, which then treats the removal as another client's.
- **Fix.** Such a draft refers to the removal in progress (`nameRemoval`), and is lost with the file unless that fails, as if the open had come first.
  An open with `O_CREAT` is left as it was: its overwrite or append creates the file again, as if it had come second.
- **Test.** `test/cases/scripts/open_during_unlink_recreates_file.py`.
