# An election late in a short cut counted as a stall

- **Found by** a model that read the code, and reproduced in the simulation.
- **Symptom.** If van elected a leader at the end of a cut of 5 s, lon saw no outage. Its forwarded changes then waited for the [whole backlog](short_cut_long_wait.md) (G8).
- **Cause.** All the silence before a new leader's first heartbeat was [attributed to the election](overload_after_stall_fails_changes.md).
- **Fix.** The new leader reports the time since its predecessor last answered it, and only that much counts.
- **Test.** `TestElectionLateInACutDoesNotHideTheCut`.
- **Cost.** A field of the heartbeat, which earlier builds ignore.
