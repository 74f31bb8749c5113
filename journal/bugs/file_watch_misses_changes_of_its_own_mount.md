# An inotify watch on a file misses its own mount's writes (open)

- **Found by** the tester "names", a model.
- **Symptom.** A watch on a file gets no IN_MODIFY or IN_CLOSE_WRITE (F3).
- **Cause.** A watch belongs to one kernel inode, and a writer gets another. On Linux 7.3, with `SHOTFS_LOG_LEVEL=debug`,
  `inotify_add_watch` logged only a path walk. A read opened node 9 and raised three events on the watch. An append sent OPEN for node 9,
  repeated its walk, and sent OPEN, WRITE, FLUSH and RELEASE for node 12. An overwrite wrote to node 17.
  The file's watch got nothing for either, and the directory's got IN_MODIFY and IN_CLOSE_WRITE for both.
- **No fix.** A writer on the watched node would share the page cache of its readers, which must keep their version (P7).
  The manual now says to watch the directory.
- **Test.** The script, marked as expected to fail.
