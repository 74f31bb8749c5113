# `restore --at` skipped the sync of a deleted path

Found by a tester, a model. With an owner cut off, the dry run passed and the restore stopped halfway.

- **Cause.** A missing path was not synced at all.
- **Fix.** It catches up first, and probes the owner of each deleted inode that returns, and of its directory. Requiring a sync of the whole ancestor was dropped, because any unrelated outage would refuse the restore.
- **Test.** [restore_at_skips_sync_of_deleted_path.py](../../test/cases/scripts/restore_at_skips_sync_of_deleted_path.py).
- **Cost.** One probe for each owning site.
