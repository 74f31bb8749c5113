# A trial upgrade left volumes unadopted

- **Found by:** an independent tester, a model.
- **Symptom:** They never freed space after the real upgrade.
- **Cause:** 0.1.0 had deleted the chunks of the stored sample.
- **Fix:** At its start a volume drops the sampled chunks that it lacks, and samples again if most are gone. The bucket's sample is not renewed; the
  manual has its remedy.
- **Test:** `test/cases/scripts/upgrade_trial_leaves_volumes_unadopted.py`, which now accepts a cluster version above 3.
- **Cost:** None.
- **Review of the changed test.** A model that did not write it: as strict. Only a wait of the setup changed.
