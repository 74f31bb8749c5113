# Other sites showed a lost version from offline mode

- **Found by:** an independent tester, a model, as a part of [known20](known20_lost_chunk_blocks_offline_stream.md).
- **Symptom:** lon replaced a readable frame with a version whose reads gave EIO, for as long as a later lost save blocked the drain.
- **Cause:** The record of a lost chunk left once its site had superseded the version, although the superseding record was still withheld, or arrived later.
- **Fix:** From cluster version 4 it is withheld until every record up to that point can leave. The deferred copy names that position, and other sites import the range in one Raft command.
- **Test:** `test/cases/scripts/lost_offline_version_is_published.py`, `TestRecordWithALostChunkIsImportedWithItsSuccessors`.
- **Cost:** The changes after a lost version reach the other sites only when the backlog before its replacement has drained. One import can have 16 MiB.
- **Open:** A longer range is split, so the version shows until the rest arrives: `lost_offline_version_shows_during_long_import.py`, expected to fail.
  At 300 Mbit/s the script no longer saw that interval. At 50 Mbit/s it lasts 2.7 s.
  Two designs were not built. One transaction of any size would stall the importing site. Showing the previous version meanwhile would give a manifest an old frame.
