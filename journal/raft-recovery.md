# Restarting voters whose disks may be old

## Problem

Raft assumes that a disk remembers. A voter that returns from a backup, or empty, has forgotten entries that it
acknowledged, and with one lagging voter it forms a majority that loses them. `TestOldDiskDoesNotVote` shows this in
0.3 s once a restart is made to keep its Raft ID.

## Decision

A Raft ID is random and lives as long as its process. Raft itself therefore sees only crash-stop failures.

**With a leader**, the new ID joins as a learner with whatever data it has, and one joint change swaps it for the old
ID once it has caught up. Nine restarts in a row under load take 1.5 s in `TestReadDuringReplay`.

**Without one**, the voter with the best log fences a recovery quorum (3 of 3, 4 of 5), hands out a provisional
membership, and alone may campaign under it. Founding a site is the same protocol on empty logs, with every voter
required. Only the term is persisted, so a crash at any step leaves no state to clean up.

## Options rejected

These were rejected by counterexample, not built.

| Option | Counterexample |
| --- | --- |
| Remove the old ID, then add the new one | After two restarts five voters are three, and a commit is on two disks. Four reports with one rolled back can miss both |
| Persist "I am rejoining" or "I shut down cleanly" | A backup contains the marker too |
| The coordinator marks its log committed, like etcd's forced new cluster | It applies its tail and crashes; the other four recover without it; two states exist |
| An ordinary election after fencing | The rolled-back and the lagging node are a majority again |
| Erase a diverged node automatically | After a mistaken forced recovery it holds the only copy. It exits with instructions instead |

A site restored from backup would use its terms again, and Raft's log matching would then accept a read replica that
has the lost entries. Recovery terms therefore start at the time in milliseconds, the state records where each term
began, and a joining node's committed position is checked against that record.

## Costs and limits

- With three voters, one down and another restarted, the site waits for the third or for the operator. Five voters do
  not have this gap.
- One rolled-back disk at a time is tolerated. Two empty disks of three need the operator.
- A node with less than 512 MiB free refuses commands, because Pebble cannot continue after a failed log write. If
  another program fills the disk between two checks (250 ms), the process exits and must be restarted.

## What testing found

- New nodes never joined when the same edit removed the leader from the configuration: they probed only configured
  names. Reports now name the leader.
- A checkpoint download did not survive a power loss, because its directory entry was not synced.
- `go test ./internal/consensus -run RandomFaults -parallel 4 -stress-seeds 60`: 300 old or empty disks, each followed
  by six random power losses, partitions or log truncations, under load. No lost command, stale read or stuck group.
  Forty seeds started together under the race detector, on a busy machine, did not finish in 100 s.
