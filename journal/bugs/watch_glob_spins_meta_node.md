# A watch glob kept a meta node busy

- **Found by:** an independent tester, a model.
- **Symptom:** Sixty brace groups in `watch --match` used a processor until the node restarted.
- **Cause:** The glob library backtracks over braces, and cannot be canceled.
- **Fix:** Braces are expanded once, to at most 1,024 alternatives. The watch also checks its context for each event.
- **Test:** `test/cases/scripts/watch_glob_spins_meta_node.py`, `TestWatchPatternHasALimitOfAlternatives`.
- **Cost:** A larger pattern is refused.
