# `--restored` also gave up the records of a later recovery

- **Found by:** a model that read the code.
- **Symptom:** Long after a restore, a volume returned whose stamp was ahead. The site superseded that stamp without asking.
- **Cause:** The consent lasted as long as the process, in three places.
- **Fix:** There is one consent. Each meta node ends it once the site serves after a read barrier.
- **Test:** `TestRestoredFlagDoesNotCoverALaterLoss`.
- **Cost:** Evidence that arrives after the site has begun to serve needs `--restored` again.
- **Related lead, not reproduced:** A tester once saw an election interrupt the rebuild that `--restored` starts at an only site. The site stayed down
  until `site rebuild`, and lost nothing. Resuming by itself could fence a site that has since been rebuilt on other machines.
