# Open: a failed `snapshot create` leaves its snapshot in the first seconds of a cut

- **Found by** a model, in the [promise checks](../promise-checks.md).
- **Symptom.** The command began 4 s after its site was cut off, and exited with 1, but the snapshot was listed (T6). It had one owner, that site.
- **Cause.** A site is isolated only after 7 s of silence. Before that, the survey ends after 0.7 s, no silent site owns a part of the tree, and the last record commits but cannot become durable.
- **Fix.** None has been tried. If no other site has confirmed the marker, the command could wait until one does or the outage is known. That would also delay it in a cluster of two sites and a bucket.
- **Test.** `test/cases/scripts/snapshot_outlives_failure_in_new_cut.py`.
