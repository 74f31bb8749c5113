# A large listing failed unrelated lookups

- **Found by:** an independent tester, a model.
- **Symptom:** With 256 KiB of xattrs per file, `ls -l` and opens of other files gave EFBIG.
- **Cause:** Pages were limited by count, and an oversized response failed every query of its batch.
- **Fix:** Listings and name history end a page at 4 MiB. An answer above 52 MiB becomes the error of that query alone.
- **Test:** `test/cases/scripts/large_listing_fails_unrelated_lookups.py`, `TestPagesAreBoundedByBytes`.
- **Cost:** A listing computes each entry's size, and sorts its reads in batches of 64.
