# A change failed just after a site's return, with four records left

- **Found by** a model, when `TestCutOffBorrowerKeepsOnlyTheNamesThatItWasMoving` failed on a loaded machine.
- **Symptom.** A rename gave EIO during a catch-up of four records, for which the manual promises a wait of 7 s (G16).
- **Cause.** That wait began only with the first heartbeat that was sent after the return. If it took over 1.5 s, calls failed until it came.
- **Fix.** Until then the backlog that the earlier heartbeats show decides.
- **Test.** `TestSlowHeartbeatsOfAReturningSiteFailNoChange`.
