# A site without `joined: true` failed the saves of the others

- **Found by:** an independent tester, a model.
- **Symptom:** Second copies went to a site that was no member, and `status --check` passed.
- **Cause:** Volumes trusted the configuration, and the new site took itself for a founder.
- **Fix:** Save locations come from the member list. A namespace is not confirmed while a peer omits its site, so that site does not serve and
  `status` says why.
- **Test:** `test/cases/scripts/unjoined_site_fails_saves.py`.
- **Cost:** None.
