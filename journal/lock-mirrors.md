# One content for a lock holder's opens

## Problem

A descriptor keeps its version, so opens of different versions have different kernel inodes, page caches and drafts. A lock's holder
that uses two of them expects one file. The first mirrors copied only its overwrites, byte range by byte range, into the locked draft.
[Appends, stores, read-only locks and `O_TRUNC`](bugs/lock_misses_append_of_earlier_open.md) were left out, and three regressions followed from drafts that differed elsewhere.

## Options

| Option | Result |
| --- | --- |
| One draft per file and mount, moved at every write open | Not built. An open cannot know that a lock will follow, and every `O_RDWR` reader would lose its version. |
| Move the handles to one draft at the lock | Not built. Requests in flight use their draft without a lock, and each node still has its own pages. |
| Save the append and move the locked draft | Not built. A save waits for the end of the append's call. |
| Direct I/O for the locked descriptor | Not built. It is chosen at the open, and does not cover mappings. |
| A group of open files with equal content | Chosen. |

## Design

- **Joining.** The lock, or the later open, moves the holder's drafts to the current version and replays their unsaved changes to each other.
  Without the move, a store of the value that the old version already had is invisible.
- **Changes.** Every change goes to every member, whoever makes it. A member without unsaved content only shows it, so a read-only file can be one,
  and a holder that writes through one descriptor saves once. A draft with unsaved appends is saved before another member changes, so each append is saved once.
- **Pages.** A store is invisible until its writeback, but the first access to a page is a READ or WRITE. That request first evicts the other members' pages, as in a
  distributed shared memory. A request whose own node is being evicted evicts nothing, so evictions have no cycle.

## Measurements

`lock_holder_differs_from_local_disk.py` compares each call with a local disk. A sequence is eight turns under a lock, on two mounts.

| Build | Sequences that differ |
| --- | --- |
| Before | 60 of 60 |
| Groups that also moved a draft under the holder's own reader | 0 of 60. That breaks `src = open(f); dst = open(f, "w")` under a lock, which the manual allows |
| Groups that spare every reader without a lock | 5 of 100. The four that were examined had [such a reader](bugs/lock_beside_reader_misses_second_open.md) |
| The same, with every read-only open locked | 0 of 120 |

## Costs

Only a holder with two open files of one inode pays. Its lock passes a barrier for each further draft. A mirror holds a copy of the unsaved
bytes, and uploads full chunks of it like a draft. Each switch between members drops the other's cached pages.
Threads that use two members at the same time can wait 100 ms for each other, several times in one call. So [concurrent appends](bugs/holder_threads_stall_on_appends.md) are not mirrored.

## A wrong guess

An append to a draft that replaces the file is a write at a fixed offset, so other unsaved members can save it too. That is false for a live file, whose append
follows its periodic save as a suffix: the line was saved twice. The random sequences have no periodic saves, and missed it.
