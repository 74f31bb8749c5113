# An election stopped the automatic rebuild

- **Found by:** a model that read the code.
- **Symptom:** The only site, started with `--restored`, never served if its leader changed during the rebuild.
- **Cause:** The next leader took the fence for another machine's rebuild, or the installed checkpoint for another namespace. Only a leader had the consent of `site rebuild`, or of one node's flag.
- **Fix:** A leader with consent repeats the rebuild, unless a site on other disks has continued the log. From cluster version 4 the state is marked until the whole
  log is applied. Voters copy their leader's consent.
- **Test:** `test/cases/scripts/election_interrupts_rebuild.py`.
- **Cost:** Each repetition adds a fence to the bucket, so the delay after a failure doubles, up to an hour.
