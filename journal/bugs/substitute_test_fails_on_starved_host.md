# `TestLaggingPrimaryForwardsToItsSubstitute` failed on a starved host

- **Symptom.** "no push has reached a substitute" after its minute, once, while the host withheld over a third of the CPU time. The test took 463 CPU s, against 36 in a run that passed.
- **Cause.** The test planted a lag report, which the next heartbeat replaced, and repeated until a push arrived first. Each attempt also had all 18 volumes probe each other until none looked silent. No wrong behavior of the product was seen.
- **Fix.** The offers use a directory that sends no probes. The test waits for the notice to the primary, and now requires that it names the substitute.
- **Check.** On two cores, with two busy loops that start once the cluster is up, the old test failed with that message, and the new one passed three times in 22 to 38 s.
- **Limit.** Under the race detector, the 18 volumes need about 1.5 cores to exchange their first heartbeats.
