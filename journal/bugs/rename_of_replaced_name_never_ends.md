# The rename of a name that is often replaced never ended

- **Found by** a tester, a model.
- **Symptom.** mum replaced `latest.json` more than once per round trip. van's rename of it into van's directory gave EIO after 30 s (G12, G16).
- **Cause.** A name right belongs to an inode. Each request for one arrived after that inode had been replaced.
- **Fix.** Such a request gives its site a turn on the name, as a conflicting commit does, until its next request. Lending the current inode instead
  was rejected: no task at the borrower holds it yet, so it would be returned at once.
- **Test.** The script; the rename takes 0.7 s.
- **Cost.** Replacements of that name wait for one round trip, or for 2 s if the borrower fails.
