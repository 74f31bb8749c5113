# Fixed: each append at a cut-off site waited for another `save_timeout`

- **Found by** a model, in the [promise checks](../promise-checks.md).
- **Symptom.** Over 30 s into a cut, appends to a file that the site did not hold failed after 28 s instead of at once (G9). Behind each other they took 45 and 69 s (G8).
- **Cause.** An append first confirms the file's chunks, and reads those that too few locations confirm. That read's error had no outage duration, so the save repeated it until its own timeout.
- **Fix.** After such an error the save probes its commit, and reports that outage instead.
- **Test.** `test/cases/scripts/append_without_chunks_waits_again_in_outage.py`.
