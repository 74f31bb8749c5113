# Another cluster's meta directory of 0.1.0 was overwritten

- **Found by** a developer, a model, by testing what [an earlier fix](foreign_meta_disks_replace_every_site.md) left out.
- **Symptom.** In a cluster that had run for 11 minutes, van started on such a directory, and within 2 s copied lon's state into it. That destroys
  the other cluster's replica. This cluster showed no foreign name and lost no file, also after the return to the right directory. One run.
- **Cause.** That directory has no identity. Its position in lon's stream was trimmed, so it passed for a backup. The stamps
  called it foreign, but a state transfer did not depend on that.
- **Fix.** A state that has records and no stream IDs is replaced by one with IDs only if the stamps do not call it foreign, or with `--restored`.
- **Test.** `test/cases/scripts/foreign_release_directory_is_overwritten.py`, for a longer and a shorter foreign stream. It uses a cluster of one site, whose
  directory has no position of the peer's stream, and checks that this cluster serves its files afterwards. The 11-minute case was not repeated.
- **Cost.** A site's own backup of 0.1.0 that predates all of the stamps' witness chunks needs `--restored` if the streams cannot update it.

## It recurred, intermittently

- **Found by** one failure of that test in CI, and again in its first run on overloaded cores.
- **Cause.** The fix needed a stamp that calls the directory foreign, and took silence for consent. A volume is stamped once a second, so the test could stop the
  meta nodes while every stamp still predated the first record: `{"site":1,"clusterId":...,"knownSites":"6"}`, with no stream ID and no witness.
  Such a stamp accepted every namespace. So do empty volumes, which makes it a bug of any site whose volumes are new, and not only of the first second.
- **Fix.** The state is replaced only if some stamp identifies it, or with `--restored`. A stamp of cluster version 4 without stream IDs also refuses a namespace
  of an earlier version. Otherwise that one would serve after 3 s without a peer's heartbeat, and would write the stamps that identify it.
- **Tests.** The script's `--unstamped`, which fails every time without the fix, and `TestStampBeforeTheFirstRecordRefusesANamespaceWithoutStreamIDs`.
- **Cost.** A site's own backup of 0.1.0 needs `--restored` if the site has no stamp left and the streams cannot update it.
