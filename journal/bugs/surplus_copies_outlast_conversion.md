# Surplus copies stayed long after a conversion

- **Found by** CI: the test that converts the stores of 0.1.0 sometimes saw 1.75 bytes per byte for 90 s, instead of 1.67.
- **Cause.** Volumes rebalance and convert at once, so one can receive a whole copy or a fragment after its own pass has listed its disk. The next
  pass started after 50 times the duration of that one, moves included: 90 s after a pass of 1.8 s, and up to 6 hours. Logs of two of 18 loaded runs
  showed such leftovers, after passes of up to 1.5 s. Only space was wasted.
- **Fix.** A rebalancing or conversion pass that follows a change of the site or a failure, or that moved a copy, is repeated after its own duration,
  and at least 15 s. The long pause begins once a pass in an unchanged site has moved nothing.
- **Test.** `TestSlowPassIsRepeatedSoonUntilTheSiteIsStable`.
- **Cost.** A volume's restart causes two rate-limited scans on each volume of its site instead of one.
- **A second cause, in the test.** It still saw 1.71 to 1.78 bytes per byte now and then, and once 2.395 before its upgrade, which was wrongly taken for a third copy.
  In 8 of 84 runs, six or eight at a time on three cores, the surplus stayed. Every stripe was complete and in place, but a file had a retained, partial version:
  the mount of 0.1.0 had saved in mid-write, probably at the FLUSH of a process that another test forked. The test now writes those files with `cp`, and passed 48 of 48 such runs.
- **That lead is closed.** The long pause now follows from the number of copies, at the rate of a balanced scan, and not from time spent waiting. A small store therefore
  repeats its pass every 15 s. The failure was never reproduced, so it is not proven to have had this cause.
