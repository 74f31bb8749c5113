# `--restored` also gave up the records of a later recovery

- **Found by:** a model that read the code.
- **Symptom:** Long after a restore, a volume returned whose stamp was ahead. The site superseded that stamp without asking.
- **Cause:** The consent lasted as long as the process, in three places.
- **Fix:** There is one consent. Each meta node ends it once the site serves after a read barrier.
- **Test:** `TestRestoredFlagDoesNotCoverALaterLoss`.
- **Cost:** Evidence that arrives after the site has begun to serve needs `--restored` again.
- **Related:** [An election stopped the automatic rebuild](election_interrupts_rebuild.md).
