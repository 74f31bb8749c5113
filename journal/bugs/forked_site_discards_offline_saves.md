# A state transfer discarded offline saves without consent

- **Found by:** a tester, a model.
- **Symptom:** A site ran once with all its disks unmounted. Back on the real ones, it replaced its offline saves with a peer's state.
- **Cause:** The empty start forked the site's stream. The recovery asked for consent only after the transfer.
- **Fix:** A site in offline mode, or whose stamps show unreplicated saves, needs `--restored` before the transfer. It needs none if a head or a
  fetched successor shows that the peer has all its records. It keeps the saves by retiring the other sites.
  [A later fix](unmounted_site_discards_offline_saves.md) prevents the fork.
- **Test:** `test/cases/scripts/forked_site_discards_offline_saves.py`.
- **Cost:** The site stays down until an operator decides. A snapshot from offline mode also needs `--restored` once the peers have trimmed its last
  record's successor.
