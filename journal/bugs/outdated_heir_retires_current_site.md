# An outdated heir retired the current site

- **Found by:** a tester, a model.
- **Symptom:** An heir on an old backup retired its cut-off peer without `--force`, and ten saved frames disappeared.
- **Cause:** A recovery compared only the own stream with the stamps.
- **Fix:** Before the fence, the heir or a connected peer must have the stamped position of the retired site's stream. `--restored` together with
  `--force` gives up the rest.
- **Test:** `test/cases/scripts/outdated_heir_retires_current_site.py`.
- **Cost:** That case needs both flags.
