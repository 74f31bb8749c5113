# A mapped store reverted a range that another holder had saved

- **Found by:** a developer, a model, with a tester's random workload of range locks and mappings.
- **Symptom:** Two holders on one mount had locked ranges of one page, through different drafts. One called `fsync`, and the other's next save restored its earlier bytes.
- **Cause:** The `fsync` moves the other draft. A page that is stored to during a move is written back with old bytes, which the client replaces with the
  current ones. It spared every range that the mount had locked, as if no other draft could have saved those.
- **Fix:** It replaces them in all ranges (`refreshStaleBytes`).
- **Test:** `test/cases/scripts/mapped_store_reverts_range_of_other_draft.py`.
