# Three limits of the close rule

- **Found by:** a model, in the [promise checks](../promise-checks.md).
- **Symptom:** The kill of an idle child lost its parent's truncation. A close of a duplicate published half a file beside 18 write opens. `exec 3<>f; echo new >f; printf X >&3` restored the old bytes.
- **Cause:** Every idle child counted as a job. The proof was bounded at 16 opens and 2 s, and trusted an index of large descriptor tables. An earlier draft kept its base.
- **Fix:** Before the first write, only a child with the file as its output is a job. `kcmp` orders descriptions, so a binary search needs no bound; a close that would publish an overwrite ignores the index; after 20 s without an answer from `/proc` it fails, and RELEASE saves. A saved `O_TRUNC` moves the mount's unchanged drafts that have no reader.
- **Test:** `test/cases/scripts/known_close_cases.py`, `TestAuthors/TruncationBesideIdleChild`, `CopiesAmongManyOpens`, `CopyInALargeDescriptorTable`.
- **Cost:** A child that was left with another descriptor than its output, and is killed before it writes, now leaves an empty file, as on a local disk.
- **Review of the changed test.** A model that did not write it: as strict. Its two removed cases are `background_job_publishes_header.py` and `killed_child_mapping_is_saved.py`, unchanged.
