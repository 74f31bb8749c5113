# A new leader drained the offline backlog before its site had caught up

- **Found by** an independent tester, a model, in one of six runs that killed the leader of a site in offline mode during its catch-up. 846fced has the same code.
- **Symptom.** The mode ended 8 s after the election, while the site lacked over 8,000 records of each peer. A residency rule among those would not have applied to the first 1,024 copies. That run had no such rule.
- **Cause.** The drainer took an empty list of peers for a cluster of one site. The list is also empty from the start of a term until the engine first publishes it.
- **Fix.** The namespace says whether the site is the only one.
- **Test.** `TestBacklogWaitsUntilANewLeaderKnowsThatItHasCaughtUp`.
