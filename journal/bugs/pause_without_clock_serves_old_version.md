# Open: a pause that no clock shows lets a mount open an old version

- **Found by** a model that compared the manual with the [list of promises](../promise-list.md).
- **Symptom.** A busy mount was stopped for 2 s, together with both of its clocks. An open that began after another mount's save then returned the old version (G4, G23).
  The manual had narrowed "No promise depends on a clock". It is restored, and this is a known issue.
- **Cause.** A meta node stops waiting for a delegation after 0.26 s, and its holder measures that lease with its own clocks.
- **Why it stays open.** A holder that notices no pause answers without a message, so the writer would have to wait for it without limit, even if it is dead.
  The only other way is a round trip for each lookup, which removes delegations. Opens that began after the mount had resumed were correct in the one run that tried them.
- **Test.** The script, expected to fail. Its control, whose clocks show the pause, holds.
  It had only one or two real attempts, because each set the mount's clock back, so the next file looked too new for a delegation.
  It now makes eight, on files that are all saved first. On saturated cores 5 of 6 runs showed the old version; a slow mount outlasts its lease.
