# A move that was concurrent with a rule escaped the purge

- **Found by** the tester of limits and residency, a model.
- **Symptom.** A site that had not yet received a rule moved a directory into the confined tree. The rule became `enforced` while a mount at an
  excluded site cached its files (R10, R12).
- **Cause.** The mount had purged its cache before the move arrived.
- **Fix.** Enforcement first waits until the policy's record is stable, which implies that every concurrent record is applied. Lease renewals then
  carry the revision with a flag, which makes mounts of any release purge again.
- **Test.** `test/cases/scripts/move_concurrent_with_rule_escapes_purge.py`.
- **Cost.** A new residency rule takes a few seconds longer, and no site enforces it while another is unreachable. Mounts check their caches
  twice, and once more after the next election.
- **One script error** occurred while nine clusters started together on five cores: the rename gave EIO. That is the promised result once the cut lasts 7 s.
  In eight timed runs, which all passed, the cut lasted 4.2 to 4.6 s. The failed run was not timed, so a longer cut is the likely cause, not a proven one.
