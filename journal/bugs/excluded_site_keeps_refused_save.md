# An excluded site kept the bytes of a refused new file

- **Found by** the tester of limits and residency, a model.
- **Symptom.** At an excluded site, a create in a confined tree and its writes succeeded. The close failed, and the mount kept the bytes (R10).
- **Cause.** Only the open of an existing file checked residency.
- **Fix.** A create checks it too, and passes a barrier before it refuses.
- **Test.** `test/cases/scripts/excluded_site_keeps_refused_save.py`.
- **Cost.** One evaluation of the policy per create.
- **Not covered.** A create whose path the mount has not just verified is still refused only at its close.
