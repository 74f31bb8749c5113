# With two sites and a bucket, the loss of one site failed every save

- **Found by** the tester `meta`, a model.
- **Symptom.** With one of two sites down, each close, fsync and rename at the other gave EIO, even in its own directories (G16).
- **Cause.** A record was durable only once a second site had it. The [archive](../bucket-archive.md) stands in for one only in a cluster of one site.
- **Fix.** From 3 s into its peer's outage, a site writes the tail of its stream to the bucket, and acknowledges what is there. The peer's state and the
  tail together have every acknowledged save. Everything that asked only the peers now reads the tail too:
  - A retirement writes a fence and then imports the tail. The writer lists the fences after each upload, so nothing is acknowledged and left out.
  - A recovery imports the own tail before it emits a record. A restart compares it with the namespace, and an unconfirmed namespace writes none.
  - `sync` imports the tail of the unreachable site, which may have renamed an ancestor.
- **Rejected.** The archive itself: saves would wait for a checkpoint of the whole namespace in each outage, and a peer with records of its own cannot install one.
- **Tests.** The script of this name, `saves_without_peer_survive_their_site.py`, and the simulation's `tail_test.go`.
  `TestTailSeeds` fails without the retirement's import, its fence, or the recovery's import.
- **Cost.** New objects in the bucket at cluster version 4. In the outage a save takes two more requests to the bucket. With two sites, a retirement and a recovery
  need the bucket, and so does a `sync` below a directory of the unreachable site.
- **Limits.** If both sites are destroyed, the tail restores nothing: only a single site has a checkpoint. Saves still fail if all of the survivor's meta nodes restart during the outage,
  or if a new rule excludes inline bytes from the bucket that the tail does not have yet.
- **Later fix.** The tester `ttail`, a model, read that a new leader failed saves unless its first append took under 1.5 s. It now has 3 s: `TestElectionDuringThePeersOutageFailsNoSave`.
