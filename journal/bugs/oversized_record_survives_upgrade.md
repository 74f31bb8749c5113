# Open: an oversized record of an earlier release still stops its stream

- **Found by** a developer, a model, as the remainder of [the limit on records](oversized_record_stops_replication.md).
- **Symptom.** After the upgrade, no later change of that site reaches another (G5).
- **Cause.** The record exceeds the 64 MiB of a message and of a Raft command, and its hash covers all of it.
- **Tried.** A build with a limit of 256 MiB passes the script. It is rejected: earlier releases had no bound, so that only moves the threshold,
  and a node has one limit for all callers, so any client could make it buffer four times as much. Splitting the message and the command was not built.
- **Test.** The script, expected to fail.
