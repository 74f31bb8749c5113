# Queued renames take over 30 s to fail when their site goes down (open)

- **First seen** as renames that had queued for 4 s and failed after 31 to 33 s.
- **Symptom.** With 60 directory renames started 4 s before the site's meta nodes were killed, the slowest took 34.6 s and 36.7 s in two runs (G17).
- **Cause.** Not traced. The kernel runs these renames one at a time, and the mount's timeout cannot include the wait before their requests.
- **Fix.** None was tried.
- **Test.** The script, marked as expected to fail.
