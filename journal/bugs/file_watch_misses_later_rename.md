# An inotify watch on a changed file misses its rename (open)

- **Found by** a developer, a model, while fixing [the missing writes](file_watch_misses_changes_of_its_own_mount.md).
- **Symptom.** Once a watched file has been overwritten, its rename raises no IN_MOVE_SELF. By reading, neither do opens, reads, links and xattrs raise their events.
- **Cause.** Those calls use the node of the new version.
- **Fix.** None was tried. The mount would have to rename a hidden name of the watched node.
- **Test.** The script, marked as expected to fail.
