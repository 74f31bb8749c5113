# A leader without a WAN route cut off its whole site

- **Found by** a tester, a model.
- **Symptom.** With only lon's leader cut off from the other sites, every save at lon failed and nothing arrived there (G16, G5).
- **Cause.** Only the leader talks to other sites, and leadership moved only for a disk.
- **Fix.** Once all peers have been silent for 1.5 s, the leader asks each voter, itself included, whether it reaches the leader of another site.
  It passes its role on if it does not and another does. Testing itself in the same way keeps a leaderless remote site from causing endless transfers.
  The state of the followers' idle connections was not used, because it lags by up to 20 s.
- **Test.** The script.
- **Cost.** A site that is cut off sends probes for as long as that lasts. One new RPC; nodes of earlier releases refuse it, which causes no transfer.
