# A holder's second open missed its own mapped store

- **Found by:** a tester of locks and saves, a model, once. A developer, a model, reproduced it.
- **Symptom:** A range lock's holder stored to its mapping, opened the file again and read the earlier bytes.
- **Cause:** The lookup found the holder's draft, and then another holder's save merged that into a newer version. The store was still in a dirty page,
  so the open took the draft for unchanged and outdated, and went to the saved version.
- **Fix:** An open of a draft with a range lock first has its dirty pages written, as an open of another version did.
- **Cost:** The mount opens and closes the file itself for each such open.
- **Test:** `test/cases/scripts/second_open_misses_mapped_store.py`.
