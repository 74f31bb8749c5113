# A rename borrowed a whole directory

- **Found by** a tester, a model, from a failure of `TestPromisesHoldUnderFaults`.
- **Symptom.** While mum was down, van's `link`, `rename` and `mkdir` gave EIO in a directory that van owns (G16).
- **Cause.** mum had lost a race to move a name out of that directory. A rename without a source needs only the source's directory,
  to order its ENOENT. A task that already held objects was never forwarded, so it borrowed that directory, and its site failed before the return.
- **Fix.** A task that needs another site's directory is forwarded, whatever it holds.
- **The same mistake.** The simulation now asserts that no fixture directory is ever lent. With only the fix above, that failed in 6 of 30
  seeds: `shotfs owner` had moved the destination while the task borrowed the file, and the task then borrowed the directory back.
  It now borrows a directory only if its plan found one at another site and still chose this site, as at cluster version 2.
- **Tests.** The script, `TestRenameWhoseSourceHasVanishedBorrowsNoDirectory` and the assertion in `TestSeeds`.
- **Cost.** None found. Forwarding takes the round trip that the loan took.
