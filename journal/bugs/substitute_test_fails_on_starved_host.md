# Open: `TestLaggingPrimaryForwardsToItsSubstitute` fails on a starved host

- **Symptom.** "no push has reached a substitute" after its minute, once, while the host withheld over a third of the CPU time. The test took 463 CPU s, against 36 in a run that passed.
- **Likely cause, by reading.** The test plants a lag report, which the next heartbeat replaces, and repeats until a push arrives first. On such a host heartbeats win, or the substitute itself looks suspect.
- **Not fixed.** The test needs a lag report that heartbeats leave alone. No wrong behavior of the product was seen.
