# Saves in a healed site's own directory failed as its catch-up ended

- **Found by** a reviewer, a model. After a cut of 2.4 million commits, 5 or 6 saves failed near the end of the catch-up, in 2 of 2 runs.
- **Cause.** A site counts as isolated unless some peer has reached the target of the catch-up's current round. Each new round raises the target to
  include the site's latest records, which are still in transit. So for one round trip, a peer that had been up to date all along seemed not to be.
- **Fix.** A peer that reaches a target before this site stays usable until it is down again.
- **Measured.** Three sites of real processes on 3 cores caught up 200,000 commits under 667 saves a second, while the healed site saved 10 manifests a second.
  In alternating runs, 20, 0 and 4 of those saves failed without the fix, and none in three runs with it. Saves in the other side's directories still fail meanwhile.
- **Rejected.** Ending the isolation with the first round, whoever lagged, removes the symptom too. But if the peer is the one that lags, saves then wait for
  its second round instead of failing at once. In the test that round takes 14 s.
- **Tests.** `TestSiteThatCatchesUpIsNeverIsolatedFromAPeerThatHasItsRecords`, and `TestSiteStaysIsolatedUntilItsPeerHasCaughtUp` for the rejected fix.
