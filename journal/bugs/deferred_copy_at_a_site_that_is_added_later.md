# A deferred copy went to a site that its peers did not know

- **Found by** seed 10,038 of `TestExclusionSeeds`, and traced by an independent tester, a model. It needs no exclusion. By its code, 846fced has it.
- **Symptom.** The root's owner was in offline mode, and accepted `site add` while it had a backlog. It then copied an earlier chunk to the new site. Its peers imported that save, and could read it only from the offline site.
  In a scenario that destroyed and retired that site before the rest of its backlog had left, the file remained with no location at all.
- **Cause.** The addition was a later record of the same stream, and was withheld with the backlog. A location that is not a member does not count.
- **Fix.** From cluster version 5, a site with a backlog refuses `site add`. The command could not have finished before the drain. The only member of a cluster still accepts it, because it has no peer, and may need the new site for its copies.
- **Not changed.** If another site commits the addition, a peer can import the save first. Two sites then have the addition, so the loss of one only delays it.
- **Test.** `TestSiteIsNotAddedBehindABacklog`.
