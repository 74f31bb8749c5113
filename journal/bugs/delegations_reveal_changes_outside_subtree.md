# Delegations revealed changes outside a subtree

- **Found by:** a review of the code by a model.
- **Symptom:** A subtree certificate could hold the key of any name, and its recall told when that name changed.
- **Cause:** A key is a hash, so the server cannot check it.
- **Fix:** Each key of such a session is recalled at once. Sending names with the keys was considered and dropped: it needs a second,
  collision-resistant hash in every recall, which a leader of an earlier release would not send.
- **Test:** `TestConfinedClientGetsNoDelegation`.
- **Cost:** Each lookup of a subtree mount passes a barrier; not measured.
