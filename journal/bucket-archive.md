# The namespace of a single site in the bucket

## Problem

One site and a bucket was a documented layout, but `waitUntilDurable` returned at once for a site without peers, and the
bucket had only chunks. Losing the site lost every name and every inline file. This was found by reading the code.

## Choices

Only the chosen options were built. The others were rejected on the reasoning given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to append | One object per batch, created with `If-None-Match: *` | A head object replaced with `If-Match` needs two PUTs in sequence per save. |
| How to fence | An empty object at the next sequence, never deleted | An epoch object that the writer reads after each PUT costs a round trip. A fence that is trimmed with the log lets a paused writer's late PUT succeed. |
| How to fence a busy writer | Fence 1, 2, 4 and up to 64 sequences ahead per round | Retrying only the next sequence can lose every race: the writer needs one round trip per object, the rebuilder three. |
| Who talks to S3 | The volumes, for the leader | Meta nodes have no keys in existing deployments, and their checkpoints would bypass the link's pacer. The cost: an inline save needs one volume. |
| Key order | Complemented sequences | In ascending order a new leader lists the whole log to find its end. |
| PUTs in flight | One | Pipelining would save up to one round trip, but a crash then leaves holes that a new leader and a rebuild must both close. |
| Saves before the first checkpoint | They wait | Acknowledging them keeps a large upgraded site available, but no rebuild could use their records. |
| Checkpoints kept | One, and one in progress | A second one doubles the storage, and keeps deleted inline bytes for longer. |

The stable vector is limited to the archived position, so no chunk is deleted and no record trimmed on account of a
record that a rebuild would lack. A fenced site does not know the new site's objects, so each deletion by a sweep of the
bucket first reads the end of the log.

## Cost

One site, the bucket 40 ms away, one mount, open loop, new random data, release and this build alternately, on 32 cores
at a load average of 84 to 115. Each cell is median/p99 of open, write and close, in ms, for three runs of 5 s.

| Saves | Release | With the archive |
| --- | --- | --- |
| 2 KiB, 5 per second | 7/17, 8/42, 7/12 | 54/107, 53/71, 55/62 |
| 2 KiB, 100 per second | 6/13, 6/17, 6/11 | 81/113, 75/100, 77/105 |
| 200 KiB, 50 per second | 58/69, 57/67, 57/70 | 130/189, 124/150, 124/155 |

The floor is one more round trip. A quiet site pays that; a busy one about 1.7, because a save waits for the PUT in
flight. A cluster with several sites pays one more read of the local state per durable change, which was not measured.

After an import of 50,000 files of 600 bytes and the loss of every disk, `site rebuild` took 3.3 s for a checkpoint of
717 KiB and 49,333 records, and an export equaled the source. No large checkpoint was timed.

## What went wrong

- Retiring one of two sites failed with "must be fenced before it is retired". With no survivor to survey, the retirement
  was proposed before its fence. Earlier tests had three sites.
- Empty meta nodes take a retired site that is still in the configuration for a member, so they did not look at the
  archive, and `status` did not suggest the rebuild.
- A log that had been deleted restarted at sequence 1, behind a surviving checkpoint that a rebuild would have chosen.
- The rule for peers, which sends inline bytes until placement has moved them, is wrong for the bucket. With one site
  they can never move, and the bucket relays nothing.
