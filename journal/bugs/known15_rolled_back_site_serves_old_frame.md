# Open: a cut-off site whose machines return to a snapshot serves old frames

- **Found by:** an independent tester, a model.
- **Symptom:** With every disk of its servers rolled back, no peer, no bucket and no `--restored`, the site serves a frame that it had replaced.
- **Cause:** Every byte that it can read equals that after a power loss at the time of the snapshot, after which it must serve.
- **Fixed:** [A rollback of only the data disks](rolled_back_data_disks_serve_old_frame.md), unless all later changes are from the site's last second, which no stamp shows.
- **No fix is possible for the rest.** In an experiment, van was killed, and its data and state directories were copied. Cut off, it started on that copy and served
  the frame, as G6 requires. After a re-render it started on the same copy again, cut off and with an empty mount cache, and served the same frame, which G4 forbids.
  Only the clock differed, and a power loss can last for any time. A mount that survives knows more, but a new one would still read the old frame.
- **Test:** `test/cases/scripts/known15_rolled_back_site_serves_old_frame.py`, expected to fail. It now also rolls back the state directories.
- **Review of the changed test.** A model that did not write it: as strict. The original fault is that of `rolled_back_data_disks_serve_old_frame.py`.
