# Surplus copies stayed long after a conversion

- **Found by** CI: `TestStoresOfTheReleaseAreCodedWhileItsMountWorks` sometimes saw 1.75 bytes per byte for 90 s, instead of 1.67.
- **Cause.** Volumes rebalance and convert at once, so one can receive a whole copy or a fragment after its own pass has listed its disk. The next
  pass started after 50 times the duration of that one, moves included: 90 s after a pass of 1.8 s, and up to 6 hours. Logs of two of 18 loaded runs
  showed such leftovers, after passes of up to 1.5 s. Only space was wasted.
- **Fix.** A rebalancing or conversion pass that follows a change of the site or a failure, or that moved a copy, is repeated after its own duration,
  and at least 15 s. The long pause begins once a pass in an unchanged site has moved nothing.
- **Test.** `TestSlowPassIsRepeatedSoonUntilTheSiteIsStable`.
- **Cost.** A volume's restart causes two rate-limited scans on each volume of its site instead of one.
- **Changed test.** It later failed before its upgrade: release 0.1.0 itself kept 2.395 bytes per byte for 90 s, which matches a third copy of two chunks.
  That precondition now accepts a third copy. The bound after the upgrade is unchanged.
  A model that did not write the change approved it.
- **Unexplained.** With this fix the test failed once more, with 1.784 bytes per byte for 90 s, on four overloaded cores. 24 further runs, four at a time,
  passed, so the surplus was not identified. One untested lead: a slow pass that deletes nothing still starts the long pause, and a copy that arrives later does not end it.
