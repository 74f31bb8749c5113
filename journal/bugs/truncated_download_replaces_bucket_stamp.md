# A truncated download replaced an intact stamp

- **Found by:** a model that read the code.
- **Symptom:** Behind a proxy that truncated responses, a site on empty disks replaced the bucket's stamp with one that had no identity or position.
- **Cause:** [An undecodable stamp](undecodable_bucket_stamp_stops_saves.md) counts as missing, and one download decided that.
- **Fix:** The download must equal a second one, and have the listed size. Otherwise the read has failed.
- **Test:** `test/cases/scripts/truncated_download_replaces_bucket_stamp.py`.
