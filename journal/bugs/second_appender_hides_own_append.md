# A second appender hides a mount's own append (open)

- **Found by:** the tester `recorded history`, a model.
- **Symptom:** A new open on the writer's mount lacks an unsaved line, which is saved later. 1c2dda9 passes.
- **Cause, by reading:** `isBehind` hides the first draft, the lookup selects the second, and `refreshNodeForOpen` returns for a draft before `SaveHiddenAppends`.
- **Fix:** None has been tried.
- **Test:** `test/cases/scripts/second_appender_hides_own_append.py`, expected to fail.
