# Open: adding the second site stops saves

- **Found by:** the tester `operator`, a model.
- **Symptom:** Saves fail until the new site has copied the namespace.
- **Cause:** The archive stops counting when the addition commits.
- **Fix:** None was built. The archive must stay sufficient until the new site has a state, and a recovery must then consult both.
  Otherwise the loss of the first site just after the copy would lose acknowledged saves, which is worse than this error.
- **Test:** `test/cases/scripts/site_add_stops_saves.py`, expected to fail. It saves once the addition has committed; a fixed sleep let it pass by chance.
