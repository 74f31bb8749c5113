# `wait` passed while files had one instance

- **Found by:** an independent tester, a model.
- **Symptom:** With the third site full, `wait` passed after a retirement, and the next retirement destroyed 10 of 10 frames.
- **Cause:** A plan leaves out full and lost locations, so nothing was missing from it. `wait` and `status --check` ignored the count of unprotected
  files.
- **Fix:** Both fail while a file outside `durability: site` is unprotected, and `wait` names full sites. `status` also fails while its survey
  predates the policy or the loss of a location. `site retire --force` refuses a site whose volumes answer and hold the only instance of such a file.
- **Test:** `test/cases/scripts/wait_passes_with_one_instance.py`, `test/cases/scripts/forced_retirement_destroys_last_instances.py`.
- **Cost:** In a large namespace `status --check` fails until a survey has completed after an election or a policy change. A forced retirement of a
  running site scans the namespace first.
