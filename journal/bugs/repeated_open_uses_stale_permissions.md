# A repeated open used the lookup of a refused one

- **Found by** a tester, a model.
- **Symptom.** An open with `O_TRUNC` got EACCES 6 s after another mount had run `chmod 666` (G4, F18).
- **Cause.** The kernel refuses an open without a request, so the answers for its lookups remained. The next call with equal registers passed for the same call's second lookup.
- **Fix.** An answer is used again only if it lets the caller read and write the file, so that an OPEN must follow. A rename between two directories
  can fail in its second path in the same way, so a second check of its first parent also drops the answers. That case was not reproduced.
- **Test.** The script.
- **Cost.** One read of `/proc` for a user's truncating open in a changing directory, and one barrier for a rename into a subdirectory.
