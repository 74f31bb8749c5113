# A watch does not follow a redirected symbolic link (open)

- **Found by** a model, while fixing [the Go client's watch](go_watch_ignores_symlinked_path.md).
- **Symptom.** A watch of `latest` goes on reporting the link's first target, as inotify does, and says nothing of the new one.
- **Cause.** The path is resolved once, and the server filters by the result.
- **Fix.** None was tried. Ending the watch at each redirection would stop the watches that rely on the present behaviour.
- **Test.** `test/cases/scripts/watch_ignores_redirected_symlink.py`, expected to fail.
