# An open misses its own unsaved line among concurrent appenders

- **Found by** the tester `tmount`, a model.
- **Symptom.** With several appenders on each of three mounts, a process appends, opens the file again and does not read its line (F3). The line is saved later.
- **Cause, by reading.** `SaveHiddenAppends` lists the hidden drafts once. A save that follows hides further ones.
- **Open.** No fix was tried. [The sequential case](second_appender_hides_own_append.md) is fixed.
- **Test.** `test/cases/scripts/concurrent_appenders_hide_own_append.py`, expected to fail.
