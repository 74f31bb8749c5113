# In offline mode, sync missed the other site's rename of an ancestor

- **Found by** an independent tester, a model.
- **Symptom.** With two sites, `sync` and `verify` passed a path at which the other site had saved a newer frame (C1).
- **Cause.** A fix for [failing syncs](cut_off_second_site_cannot_sync_own_tree.md) let offline mode do without the other site's tail.
- **Fix.** That change is undone.
- **Test.** The script.
