# An unlock took seconds because of unrelated files

- **Found by:** a tester of the fixes, a model. [The save of unmapped files by an unlock](unlock_precedes_save_of_unmapped_file.md) caused it; no release has it.
- **Symptom:** An unlock took 1 s for each file that a daemon had inherited, and 3.3 s with 900 mapped files.
- **Cause:** Each handle had a wait for its RELEASE, and a read of its opener's mappings.
- **Fix:** The handles share one deadline, and each process is read once. With 900 mappings the unlock took 0.11 s.
- **Test:** `test/cases/scripts/unlock_waits_for_unrelated_mappings.py`. Its limits are wider than the tester's, for busy machines: 1 s instead of 0.5 s,
  and 15 s for 30 files instead of 5 s for 10.
- **Review of the test.** A model that did not write it: those limits made it weaker. The fastest of several unlocks must now also meet the tester's 0.5 s and 5 s.
  On a busy machine they took 0.15 s and 1.2 s.
