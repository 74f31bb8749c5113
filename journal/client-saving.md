# How the client saves

## Representing an open file

A commit must reuse unchanged chunks, and appends make chunks of any length at any offset.

- A fixed grid of 4 MiB pages is simplest, but one write into a file built by appends dirties a
  page, which cuts the chunks across its borders, which dirties their pages, and so on.
- Free extents never cascade, but random writes then give one chunk per write.

Chosen: a list of segments, one per chunk. A write dirties the segment that it hits, and only new
segments follow the grid. A read-only file is the same structure with no dirty segment, so there is
one read path. These options were compared on paper; a model test checks the result.

The first design shared one draft among a client's writers, as POSIX does. Then a late RELEASE of
one descriptor commits the next writer's half-written file, and two overwriters interleave. Each
draft is now private and the last commit wins whole; the mount decides which descriptors share one.

## Memory

A writer that finds the budget exhausted spills its own oldest segments, and then writes straight
to its spill file. Evicting other files' segments would be fairer, but needs their locks, which a
commit holds for up to `save_timeout`. Uploaded bytes stay local until the commit, up to 2 GiB of
spill per file, because they are the only copy if the lease ends first.

## Early uploads

Full chunks upload during the write, except the first. Image writers finish with the offset table,
so uploading it early would send 17 MB over the WAN for each 13 MB frame.

Each early upload passes a barrier, and the first after a policy change a second one, to read the file's paths again.
Both stay. Without the first, a chunk written after `policy apply` returned could go to an excluded site. Without the
second, the new rule would be matched against a path from before a rename. Observing at every upload would need only one
barrier, but lists all chunks of a partly rewritten file each time. These options were not built.

## Confirming chunks

Chunks that were stored before the close must be confirmed in two failure domains. The plan was to
confirm concurrently with the commit. That makes a version visible before a lost copy is noticed,
and needs a second, repairing commit, which an append cannot repeat. But nearly every close uploads
its first and last chunks anyway, which takes a round trip. So confirmation overlaps with those
uploads and precedes the commit. It costs time only when a chunk's holder is farther away than the
upload's target, or when the close uploads nothing.

## Commits with an unknown outcome

Most of the wrong first guesses were here. [save-outcomes.md](save-outcomes.md) has since replaced the third.

- Its new chunks can be neither discarded (the commit may have happened) nor named again (they may
  have been released since). The next commit uploads under new IDs.
- `KindInlineRefused` looked like a definite refusal. The inline budget is checked before
  deduplication, so it can refuse the resend of an append that already took effect. The fallback to
  chunks therefore keeps the request ID.
- Keeping a failed save's sequence number outstanding would keep it deduplicated, but would stop the
  lease's watermark, and so grow every owner's table without bound. Instead the sequence completes.
  A retry that gets `KindRequestExpired` looks for its version ID in the file's history, and otherwise
  requires the original base version, even for an append.
- An exclusive create that failed during an outage could not cancel its reservation either, so the name
  gave EEXIST, with no file, until the mount ended. Cancellation now repeats in the background.

A failed `write` fails every later commit of that draft. With the kernel's writeback cache the
application may never see the write's error, and its close would publish a file with a hole.

## Many tiny chunks

The upload budget counts bytes, so the close of a sparse file started 2,560 uploads of 4 KiB at once. On 2 cores that
test took 36 s in one run, and in the next the volumes seemed unreachable and close failed. With at most 128 uploads per
commit it took 10.1, 10.0 and 10.6 s, though that build had a few unrelated changes too.

## Calls behind a stuck save (`b4ce9da`)

A commit held the file's lock for up to `save_timeout`. At a cut-off site a reader waited that long, and a second
appender waited once in `write` and again in `close`.

| Option | Verdict |
| --- | --- |
| Commit a copy-on-write snapshot of the buffer | Not built. The spill file holds bytes at their file offsets, so it would need versions |
| Fail writes once the outage is known | Not built. The save ahead may still succeed |
| Queue the changes beside the buffer, overlay them on reads, and apply them after the commit | Chosen. The commit code is unchanged |

Closes queue in order of arrival and start their timeout before they queue, so each one's predecessor times out first.
With a `save_timeout` of 20 s, both appenders now fail after 18.0 s. The first version deadlocked when it merged the
chunks of a small file under the buffer's new lock; the random operations test found that, and the model test had not.

`truncate`, `chmod`, `rename` and locks must not wait out an outage, and a timer cannot tell one from overload. They
send a flush that needs the same sites as the commit, every 0.4 s, and fail when it does: after 0.4 to 0.6 s once the
outage is known. Close no longer waits more than 1 s for the bytes of a failed save to be copied and synced.

Appenders on one mount share a draft, and a suffix whose commit has an unknown outcome is left to the failed save. So
after one appender's close had failed, another's could succeed without its earlier lines. Each open file now gets that
error once.

## Queues are not outages

The timeout restarted only when one of the file's own chunks completed. But a link interleaves the pieces of all chunks
in flight, so under overload none completes for a long time, and a chunk may also wait for the mount's upload budget or
a volume's memory. Counting the mount's other chunks as progress would not help a farm, where each mount saves one
frame. So the volume reports progress on the chunk's stream while the queue of a reachable, allowed link advances. It
starts only after 2 s, because a pacer keeps granting pieces for a moment after a cut.

## Directory fsync after a restore

A flush waited for what the site has, and so succeeded after a restore had dropped the change. A recovery already raises
the site's minimum lease number. The client now names the oldest lease under which it changed the directory, and the
flush fails if that lease predates a recovery. Failing on any change of lease would have blamed every suspended laptop.
The client flushes by itself 30 s after a change, which bounds its table and the false alarms.

Past 65,536 directories, changes at first shared one entry. The first fsync of any directory removed it, so a second
directory that had lost a change reported success. Only the last of these options was built:

| Option | Verdict |
| --- | --- |
| Flush to make room | The table fills during a cut, when no flush can succeed, so `mkdir` at the cut-off site would fail. After a restore the entries must stay anyway |
| Never remove the shared entry | Every fsync fails until the next mount |
| Keep it, and remember the directories that have reported | The first fsync of each new directory fails for ever, and most have only one |
| The same, with a Bloom filter of the changed directories | Chosen (91d7de4). By calculation, 84,000 directories in the filter make 1% of the others fail once. The latest lease has its own filter, so changes after the restore do not add to that |

## Chunk lists in replies

No caller needed the chunks in a mutation's result: an open reads the inode again to pin it. They are gone, which also
saves the leader a read per commit. The queries of an append, an overwrite and a lock omit them too.
