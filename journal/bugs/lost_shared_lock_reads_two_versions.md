# The holder of a lost shared lock read parts of two versions

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** A mount was paused for 30 s during a SQLite `SELECT`, and another site committed a transfer. After a second connected process on that mount
  had made a query, the `SELECT` went on in the new version. It gave a total that no version has, without an error, and its report was saved
  (G11, G15). docs/filesystem.md says that such a holder "keeps that version", and cb7fcad lets it save for that reason.
- **Cause.** Both descriptors share one `openFile`. The second process's lock, under the new lease, moves it for all handles
  (`File.SetLockWithDrafts` in `fsclient/locks.go`, `moveNode` in `mount/move.go`). Nothing checks for a holder whose lock was lost.
  By reading, two read-only descriptors of one node are affected too: `keepsVersion` ignores handles that have requested a lock.
- **Fix.** Until that holder unlocks, a lock through the same `File` is undone and refused if it would move the content, or is exclusive and overlaps the lost lock.
  The holder's reads could not be failed instead, because the kernel serves them from pages that both descriptors share.
- **Not covered.** The locks on SQLite's `-shm` file, so that a new connection need not wait for every old one. Nor a shared lock that already blocks its holder's saves once it is lost.
- **Cost.** The second process gets EWOULDBLOCK, which SQLite repeats as "database is locked". A blocking lock waits if it overlaps and is exclusive, and otherwise gets ESTALE.
- **Test.** `TestLostSharedLockKeepsItsVersionUntilItsUnlock`, and `test/cases/scripts/lost_shared_lock_reads_two_versions.py`, which waits 30 s for a lease to end.
