# `restore --at` stopped at hard links that a rule separates

- **Found by** the reviewer of the manual, a model.
- **Symptom.** It stopped after 2 of 3 changes (R18, R19).
- **Cause.** The refused link to a file that the same restore brought back had no fallback.
- **Fix.** The refused names share a copy.
- **Test.** [The script](../../test/cases/scripts/restore_stops_at_separated_hard_links.py).
