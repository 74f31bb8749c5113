# After a stall or an election, overload failed changes

- **Found by** a model that compared the manual with the [list of promises](../promise-list.md).
- **Symptom.** If a lagging site's leader stalled or changed for 1.4 s, changes that needed that site failed 7 s later. Overload is promised to cost only time
  until a site has been silent for 7 s.
- **Cause.** The fix for [short cuts](short_cut_long_wait.md) started an outage at any silence of 1.4 s, and only a catch-up ended it. Every new leader also began with one.
- **Fix.** Heartbeats are numbered, so the first ones after a silence show for how long the peer sent none. If that explains the silence, the outage ends
  at once. A new leader does likewise if its predecessor reported no outage within the last 7 s. A cut, during which both leaders keep sending, is treated as before.
- **Test.** `TestStallOrElectionOfALaggingSiteFailsNoChange`. The tests for short cuts are unchanged.
- **Cost.** A field of the heartbeat. The silence of a leader of an earlier release still counts as a cut.
