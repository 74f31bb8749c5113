# Open: a joining site keeps records that a retirement has voided

- **Found by** a model, in one of 10,000 simulation seeds (5266, at 2741576). It has not been reproduced on real processes.
- **Symptom.** Site 4 cannot apply a committed import: `referenced inode 144115188210075224 is missing`. An error of
  `Machine.Apply` is fatal, and the entry stays in the Raft log. Site 4 had never served.
- **Cause.**
  1. Site 3 loses power. Site 1 then adds site 4, in its record 80. Site 4 copies the state, but cannot serve without site 3.
  2. Site 4 loses its leader. Site 3 returns, and sites 1 and 2, the only members that know of the addition, are fenced by force.
  3. `surveySurvivors` asks a site that is no member only if it is reachable. So site 3 retires site 1 at record 61, which voids the later ones.
  4. Site 4 returns and imports that retirement. `isImportable` requires its dependencies, but does not notice
     that the local copy of the retired stream is longer.
  5. Site 3, the heir, expires a deleted inode. At site 4, the void record 69 has already removed it.
- **Fix.** None. This design was read against the code but not built, for lack of time to test it: refuse the import of a
  retirement that depends on less of the retired stream than is applied, and copy a peer's state. The refusal alone is not enough:
  - `installState` requires the source to cover the applied vector, which has the void records and those that depend on them.
  - `surveySurvivors`, in the retirement of site 2, would wait to apply the same records from site 4.
  - It changes the result of a Raft command, so it needs a cluster version.
- **Workaround** (untested). Stop the joining site, erase its data directories, finish the retirements and add it again.
- **Test.** [joining_site_keeps_void_records.py](../../test/cases/scripts/joining_site_keeps_void_records.py), expected to fail.
  A change to the protocol's timing can make the seed pass without a fix.
