# An old fence in the bucket stopped the site that was kept

- **Found by** a tester, a model, in the fix for [a retired site that passed `sync`](fenced_site_passes_sync.md). No release has it.
- **Symptom.** Two sites retired each other. The operator kept lon and added a site, whose first pause stopped lon until a restart (G16).
- **Cause.** Nothing superseded van's fence for lon. A sole site does not look for it, but one whose new peer is silent does.
- **Fix.** A fence's key names its writer, and a site ignores the fence of one that it has retired.
  A retirement that is still incomplete does not count, so a cut-off site that has merely fenced the writer stops as before.
- **Test.** [The script](../../test/cases/scripts/old_fence_stops_surviving_site.py).
