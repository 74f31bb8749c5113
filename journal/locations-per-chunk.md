# Locations belong to chunks, not to versions

## Problem

The starting design records instances per version: "version 7 is at lon and in the bucket". Three requirements do not
fit that, which showed on paper before any code existed:

- Changing one byte of a 10 GB file must move one chunk. If the writer's site holds none of the file, a whole instance
  there costs 10 GB.
- Two sites append to one log. The suffix from `mum` is at `mum` and `lon`; the prefix is at `van` and `mtl`. No
  location has the whole version, yet every byte survives the loss of any site.
- One site should save at the sum of its links. A large file then has to spread over several locations.

## Options

| Option | Consequence |
| --- | --- |
| Per version; send new chunks to the locations of the base version | A save depends on two particular remote locations being reachable, and uses their links only |
| Per version, with "partial" instances | The same information as per chunk, in a harder form |
| Per chunk, as a 64-bit mask | One varint per chunk; at most 61 sites over the cluster's life |

## Decision

Per chunk. An instance is derived: the locations that hold every chunk. Two simplifications followed. An inline file is
an ordinary chunk with the location `inline`, so moving it to volumes is the same add-then-drop as any other move. And
the drop generation lives on the chunk, so retained versions that share a chunk cannot disagree about where it is.

The cost is an index from chunk ID to inode. Chunk IDs are random, so it does not compress. It pays for itself: it is
how an owner refuses a released chunk, and how a volume learns whether a copy is garbage without any scan of the
namespace.
