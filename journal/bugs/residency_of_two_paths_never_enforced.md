# The rules of two paths were never enforced

- **Found by:** the tester of the storage and access fixes, a model. No release had it.
- **Symptom:** A directory with a deleted file moved between two trees that were then confined to different sites. `wait` timed out.
- **Cause:** A deleted file got the intersection of the locations of its present and its earlier path, and placement drops nothing unless two remain.
- **Fix:** If fewer than two remain, the present path alone decides.
- **Test:** `test/cases/scripts/residency_of_two_paths_never_enforced.py`.
- **Cost:** That file can stay at a site which its earlier path excludes.
