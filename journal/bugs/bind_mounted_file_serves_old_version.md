# A bind-mounted file served an old version

- **Found by:** an independent tester, a model.
- **Symptom:** An open in a container read version 1 after its mount had read version 2.
- **Cause:** Such an open sends no LOOKUP, and so passed no barrier.
- **Fix:** An OPEN passes one unless its node was looked up in the last 50 ms. An idle node then takes the current version. While a reader has the old one the open gives ESTALE, because a node has one page cache.
- **Test:** `test/cases/scripts/bind_mounted_file_serves_old_version.py`.
- **Cost:** A barrier for each such open. Within those 50 ms a read open can still get the version of that lookup.
- **Reproduced since:** [A bind-mounted file serves an old version for 50 ms](bind_mount_opens_recent_version.md).
- **Reproduced since:** [A reader of an old version causes ESTALE](old_reader_causes_estale.md).
- **Reproduced since:** with the cluster in `/dev/shm`. Every path below `/dev` was taken for a descriptor such as `/dev/stdin`, whose reopen keeps its version. `/dev/shm` no longer is.
