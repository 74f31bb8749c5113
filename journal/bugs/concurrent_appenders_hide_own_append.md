# An open missed its own unsaved line among concurrent appenders

- **Found by** an independent tester, a model.
- **Symptom.** With several appenders on each of three mounts, a process appended, opened the file again and did not read its line (F3). The line was saved later.
- **Cause.** A write open saved hidden appends only in its repeated OPEN, and not if that found another appender's draft. And if another thread saved
  the line between the LOOKUP and the OPEN, nothing was left to save, so the open kept the older version.
- **Fix.** The first OPEN saves them. An open is also outdated if the client has committed a newer version of the inode, which a table of 4,096 slots records.
- **Test.** `test/cases/scripts/concurrent_appenders_hide_own_append.py`: 48 misses in one run before the fix, none in four after it.
- **Second cause.** CI then saw one miss. By reading, two drafts can have the same version, and an open that shared one did not count the other's appends as hidden.
  It now does (`TestOpenOfSharedDraftSavesOtherAppendsToItsVersion`). With 10 appenders per mount, 2 of 8 runs missed a line before that and 0 of 14 after it.
- **Cost.** A write open among appenders can wait for one more save.
