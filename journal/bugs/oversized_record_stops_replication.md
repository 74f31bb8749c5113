# An oversized record stopped a stream

- **Found by:** an independent tester, a model.
- **Symptom:** A `mkdir` with a 34 MiB unknown field made a 68 MiB record. Nothing left the site afterwards.
- **Cause:** Records repeat parts of the request, unknown fields included, and had no size limit.
- **Fix:** Unknown fields are dropped before a mutation is proposed. A mutation, and from cluster version 4 a record, above 48 MiB is refused.
- **Test:** `test/cases/scripts/oversized_record_stops_replication.py`, `TestRecordsAreBounded`.
- **Cost:** A rule of cluster version 4.
- **Not covered:** A stream that already has such a record stays blocked, as `oversized_record_survives_upgrade.py` shows; it is expected to fail.
