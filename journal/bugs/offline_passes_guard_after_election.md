# An election bypassed the guard of `site offline`

- **Found by:** a tester, a model.
- **Symptom:** A site with every link up entered offline mode.
- **Cause:** A new leader had no heartbeat yet.
- **Fix:** It waits for one during its first 3 s.
- **Test:** `test/cases/scripts/offline_passes_guard_after_election.py`.
- **Cost:** Up to 3 s after an election.
