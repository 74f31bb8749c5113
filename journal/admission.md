# Admission and the inline budget

## Problem

A stream is never reordered, so whatever is ordered ahead of a manifest delays it at every site. Priority has to apply
before ordering.

## Admission

| Option | Why not |
| --- | --- |
| A fixed rate of mutations per site | The right rate depends on the slowest disk and CPU; any constant is wrong on some hardware |
| One pool of slots, round-robin by directory | A manifest still waits for a slot, and slots are held for a WAN round trip |
| Priority by file name or size | Temporary names have no recognizable suffix, and tiny frames look like manifests |

Chosen: a mutation passes at once if its client or its directory has at most 4 in progress. The rest share 2,048 slots,
round-robin by (client, directory). Slots adapt to the hardware, because they free as fast as work completes. Mutations
that wait for a second site use a separate pool: at a cut-off site they wait for up to `save_timeout`, and would
otherwise stop `durability: site` work.

## Inline budget

A single token bucket of 1 MB/s lets tiny frames starve manifests. Reserving a share for "quiet directories" fails for
`git clone`, which writes a few files into each of many directories; reserving for "quiet clients" fails for a farm,
where each of 3,000 nodes is quiet. So there are two reserves of 1 MiB: a commit loses access to one if its client is
busy and to another if its directory is.

The budget is checked before deduplication, so it can refuse the retry of a commit that has already applied. The client
therefore keeps the request ID when it falls back to chunks. With a new ID, an append would apply twice.
