# An unrelated unlock published another process's unfinished stores

- **Found by:** a tester of the fixes, a model. [The save of unmapped files by an unlock](unlock_precedes_save_of_unmapped_file.md) caused it; no release has it.
- **Symptom:** A process with a read-only mapping unlocked another file, and a writer's half-stored file became a version.
- **Cause:** Stores count for every handle that can be mapped, and only the holder's own mappings were checked.
- **Fix:** If another process has such a handle, the unlock saves only after the RELEASE of the holder's.
- **Cost:** It waits up to 1 s for that, once for each handle.
- **Test:** `test/cases/scripts/unrelated_unlock_publishes_partial_file.py`.
