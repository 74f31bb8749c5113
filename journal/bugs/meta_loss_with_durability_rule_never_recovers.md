# A durability rule stopped automatic recovery

- **Found by:** a tester, a model.
- **Symptom:** After an unreplicated `mkdir` and the loss of its meta disks, a site demanded `--restored`, although no save was missing.
- **Cause:** With any `durability` rule, the stamps counted every own record as an acknowledged save.
- **Fix:** The leader stamps the position after the last commit, rename or link that waited for no second site. A new leader counts all earlier
  records until a peer confirms them.
- **Test:** `test/cases/scripts/meta_loss_with_durability_rule_never_recovers.py`.
- **Cost:** None.
