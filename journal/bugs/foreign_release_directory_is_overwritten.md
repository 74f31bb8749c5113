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
