# A resumed watch revealed names from outside

- **Found by:** an independent tester, a model.
- **Symptom:** After a directory moved into a subtree, its watcher got the events from before the move.
- **Cause:** Events were judged by their directory's present path.
- **Fix:** The server also requires the path at the record's time to be in the subtree. An ordinary user had the same leak after a move out of a 0700
  directory: the mount now sends `PastAccessQuery`, and shows a hidden event only if its version is still current.
- **Test:** `test/cases/scripts/watch_cursor_reveals_names_from_outside_subtree.py`,
  `test/cases/scripts/watch_cursor_reveals_names_from_private_directory.py`.
- **Cost:** A path trace per event, and two more queries per event for a user without a key.
- **Not covered:** A directory that moved again after it entered the subtree, once the history of that move has expired.
