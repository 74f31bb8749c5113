# A drain waited for an unreachable site

- **Found by:** a tester, a model.
- **Symptom:** `node drain` did not end at a site that had restarted while another was down.
- **Cause:** Deleting a moved copy needed the permission to delete garbage, which waits for every site and stamp.
- **Fix:** A move relies on the targets' confirmations, not on chunk statuses. It now requires only that the meta nodes have accepted the disk as
  their namespace's. That covers rebalancing and conversion.
- **Test:** `test/cases/scripts/drain_waits_for_unreachable_site.py`.
- **Cost:** None.
