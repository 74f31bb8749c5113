# An inotify watch on a file missed its own mount's writes

- **Found by** a tester, a model.
- **Symptom.** A watch on a file got no IN_MODIFY or IN_CLOSE_WRITE (F3).
- **Cause.** A watch belongs to one kernel inode. A writer gets another, because readers must keep their version (P7).
- **Fix.** A watch keeps the kernel from forgetting its node. After a save, a close, a change of attributes or a removal, the mount raises the event on the
  file's other nodes, by a `utimensat` or an open that it answers without effect. It goes through a second node of the root, so no directory's watch sees that.
- **Not covered.** IN_MODIFY follows the save, not each write. [Other events](file_watch_misses_later_rename.md) are not raised. A user's mount raises none for a file that the user may not change.
- **Cost.** An index of nodes by inode. Each such change makes up to three system calls in the background for every other version that is open or watched.
- **Test.** The script.
- **Review of the changed test.** A model that did not write it: stricter. It requires each kind of event, where any one sufficed.
