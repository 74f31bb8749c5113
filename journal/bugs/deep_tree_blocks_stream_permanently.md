# A refusal in a deep tree stopped a stream

- **Found by:** an independent tester, a model.
- **Symptom:** Moves nested 33,280 directories. A refused `link` there was recorded with both paths, which exceeded the message limit.
- **Cause:** Neither depth after a move, nor a stored error text, nor a record had a bound.
- **Fix:** All three have one. A stored refusal keeps the first and last 2 KiB. See `renames_exceed_depth_limit.md` and
  `oversized_record_stops_replication.md`.
- **Test:** `test/cases/scripts/deep_tree_blocks_stream_permanently.py`, `TestRecordsAreBounded`.
- **Cost:** Rules of cluster version 4, so they do not apply before the upgrade ends.
