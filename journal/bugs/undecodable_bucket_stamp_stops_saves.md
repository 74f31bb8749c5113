# A corrupt stamp object stopped the only site

- **Found by:** a model that read the code.
- **Symptom:** After a restart the site could not use its bucket, and was never ready.
- **Cause:** An undecodable object counted as a failed read, and so was never replaced.
- **Fix:** It counts as missing, as a volume's does: the namespace must match another site's stamp, or know a sample of the chunks.
- **Test:** `test/cases/scripts/undecodable_bucket_stamp_stops_saves.py`.
- **Related:** A retired site's corrupt stamp stopped deletion from the bucket, and now counts as missing too: `TestUndecodableStampOfAnotherSiteCountsAsMissing`.
