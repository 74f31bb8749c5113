# Open: a lost site's lock stays if its file has changed owner

- **Found by** a tester, a model, by testing what [an earlier fix](locks_of_lost_site_never_end.md) left out.
- **Symptom.** van locked its own file, moved it to lon and was killed. After 60 s, `flock` at lon still gave EIO (G16).
- **Cause.** `Lock.revocable` is decided at the grant, and only a revocable lock makes its holder's changes wait for a second site.
- **Fix.** None was tried. Setting the flag at the move is unsafe, because the holder does not learn of it. Setting it for every lock would stop
  a cut-off site's work under its own locks. Each change would have to name its caller's locks, so that its site can check their present owners.
- **Test.** `test/cases/scripts/moved_lock_of_lost_site_never_ends.py`, expected to fail. Its control holds.
