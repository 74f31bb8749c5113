# A resumed watch skipped the events of a moved directory

Found by a tester, a model. Saves and removals in a directory that later left the tree were dropped, and the move gave no event with `--match`.

- **Cause.** An old record got its directory's present path, and only arrivals were expanded.
- **Fix.** The watcher reads ahead to the present and undoes the changes of names that it has yet to emit (`watch_names.go`), for paths and for the listing of a moved directory. Departures are expanded as removals. Paths by commit time were dropped: a save that is concurrent with a rename at another site could then be reported only under a path that is gone. An expansion now also sends heartbeats, which was a lead by reading and has no test.
- **Test.** [watch_resume_skips_moved_directory.py](../../test/cases/scripts/watch_resume_skips_moved_directory.py), and `TestResumedWatchGivesThePathsOfEachEventsTime`.
- **Cost.** A lagging watcher decodes each record twice, and holds the pending changes of directories and matching names in memory.

[watch_cursor_reveals_names_from_private_directory.py](../../test/cases/scripts/watch_cursor_reveals_names_from_private_directory.py) failed after this fix.
Without `--match` it expected a save under the path that its directory got later, which is this bug. It now expects the directory's arrival
there, and the file's with `--match`, and checks both watches for hidden names.
