# Open: a concurrent link leaves a file no location

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](hard_links_under_conflicting_rules.md) left out. 1c2dda9 has it too.
- **Symptom.** The policy and the link both succeeded, and every site gave EACCES (R8, G16).
- **Cause.** Each is checked against its own replica.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/concurrent_link_leaves_file_no_location.py`, expected to fail. Its control holds.
