# Reads waited for over 10 s in a cut

- **Found by** `bench faults`, in runs by a developer and a tester, both models.
- **Symptom.** At a site whose outbound links were cut, a dozen reads ended only with the cut. With seven volumes per site, a read during a flapping link failed after 10.04 s (G8).
- **Causes.** Any bytes from a peer counted as a sign that it could answer, and a server pings idle connections whether or not it receives anything.
  Also, a call probes two peers in turn before it probes all, and each peer's 7 s counted from its own first probe.
- **Fix.** Pings do not count. Once one peer is down, those that have been silent since their later probes are down too.
  Probing all peers at the first suspicion was rejected: one paused volume would make every client connect to all.
- **Tests.** `TestOnlyAPingIsTakenForAKeepalive`, `TestOutageCountsFromTheFirstSilentPeer`, and `TestPeerThatIsDownDoesNotEndTheWaitForAPausedOne` for the other side.
- **Cost.** If all of a call's peers are silent, the call can fail before the last one has had its full 7 s.
