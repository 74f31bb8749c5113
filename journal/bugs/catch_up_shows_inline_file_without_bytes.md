# A catch-up showed an inline file without its bytes

- **Found by:** the tester of recovery and storage, a model. No release had it.
- **Symptom:** A site that a rule excluded from another tree listed a small file during its catch-up, and the read gave EIO.
- **Cause:** The first fix of `inline_bytes_reach_excluded_site.md` withheld the bytes from every excluded site once a file and its directory had expired.
- **Fix:** The path of an expired file is kept for as long as its inline bytes, and the rules are evaluated on it. Without a path the bytes are sent.
- **Test:** `test/cases/scripts/catch_up_shows_inline_file_without_bytes.py`.
- **Cost:** See the other file.
