# A busy volume detected an outage late

- **Found by** one failure of `TestMetadataWithoutChunks` in CI, under the race detector.
- **Symptom.** Reads at a cut-off site failed after 9.2 s, against a bound of 9 s (G8).
- **Cause.** A peer's silence is counted in ticks, so that a pause of the own process does not count. A busy process misses ticks too, which lengthens the 7 s.
  That this caused the failure was inferred from the code; it was not reproduced.
- **Fix.** A peer is also down after 7 s by the clock, if ticks covered two thirds of them. The leaders of sites use the same ratio.
- **Test.** `TestMissedTicksDelayAnOutageOnlyInAPausedProcess`. The test that failed is unchanged.
- **Cost.** A process that is paused for the last 2.3 s of a peer's silence can fail a call just before it reads the answer.
