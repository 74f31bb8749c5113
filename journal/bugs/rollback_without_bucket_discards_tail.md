# Open: a rolled-back site that cannot reach the bucket loses its tail

- **Found by** the tester `ttail`, a model, in the fix for [two sites and a bucket](loss_of_one_of_two_sites_fails_all_saves.md).
- **Symptom.** lon saves while van is down, and all its machines then return to a snapshot. It starts without `--restored`, with van up and the bucket unreachable.
  Those saves are lost, and only lon's log says so (B10, G2). Earlier releases did not acknowledge them.
- **Cause.** An unread tail blocks deletion, but not serving. van accepts lon's new records at the tail's positions.
- **Fix.** None has been tried. van could import lon's tail before it accepts lon's records, or lon could wait for the bucket after each restart.
- **Test.** The script, expected to fail.
