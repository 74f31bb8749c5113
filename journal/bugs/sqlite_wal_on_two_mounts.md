# SQLite in WAL mode lost rows on two mounts

- **Found by:** not recorded; the manual listed it as a limit.
- **Symptom:** Connections on two mounts each committed rows, and most were lost.
- **Cause:** They share `NAME-shm` as memory, which two machines cannot, and FUSE sends no request for `mmap`.
- **Fix:** SQLite tests byte 128 of that file before it maps it. The test fails with EIO while another mount holds that byte. That alone still lost 4
  of 5 rows: the refused connection kept an outdated `NAME-wal` open, and checkpointed and deleted it at its close. So the test also fails while the
  mount has an outdated log open, and the release of that byte first saves the log.
- **Test:** the case `sqlite_wal` in `test/cases/scripts`, `TestLockedDrafts/WALDatabaseAdmitsOneMount`.
- **Cost:** The second mount gets an I/O error, and must close its connection before it tries again.
