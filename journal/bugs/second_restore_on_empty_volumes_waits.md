# A second restore on empty volumes waited for an operator

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](second_restore_never_rebuilds.md) left out. 1c2dda9 has it too.
- **Symptom.** The site did not serve after a start with `--restored` (O14, O15).
- **Cause.** Nothing shows that the machines of the first rebuild have stopped, and a rebuild would fence them.
- **Fix.** With `--restored` and all volumes empty, the site rebuilds, as in a first restore. Fenced machines have used volumes, and still leave their successor alone.
- **Test.** `test/cases/scripts/second_restore_on_empty_volumes_waits.py`.
