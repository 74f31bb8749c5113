# A change failed for a borrower that had already returned the file

- **Found by** a developer, a model, while tracing [a borrowed directory](lost_rename_race_borrows_source_directory.md). It was seen only in the simulation.
- **Symptom.** van returned a file to lon just before its cut, and that record reached lon through a third site. lon's `chmod` and `rename` of the file, already sent to van, failed (G16).
- **Cause.** The caller reported the outage without looking up the owner again.
- **Fix.** It does so, for forwarded changes and for loans. The request's ID keeps a repetition from taking effect twice.
- **Test.** `TestChangeSucceedsIfItsObjectWasReturnedJustBeforeACut`.
- **Cost.** One read of the namespace for each change that fails in an outage.
