# A partial overwrite counts a corrupt copy of a chunk that it reuses (open)

- **Found by** a tester, a model, as a lead.
- **Symptom.** With a flipped bit in each bucket object of a file, an overwrite of its first bytes passed `fsync` and `close`.
  After the loss of the writer's site, a read gave EIO (B10, G2).
- **Cause.** The save confirms that each reused chunk exists, and does not checksum it.
- **Fix.** None was tried. Verifying would read the whole file at two locations for each small change.
- **Test.** The script, marked as expected to fail.
