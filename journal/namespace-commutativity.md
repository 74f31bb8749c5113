# Making concurrent records commute

Sites apply each other's records in any order that respects the dependency vectors, so concurrent records must commute. The
starting rule was "concurrent records touch disjoint keys". Taken literally it makes common operations collect objects from
two sites, which costs at least one more WAN round trip. The rule we kept is weaker: each *field* is either written only by one
object's owner, or merged by a function that ignores order. The options below were compared by reasoning, not measured.

| Shared state | Rejected | Chosen |
| --- | --- | --- |
| A subdirectory's name, stored in its inode | Require the subdirectory for every rename. `mv shot.tmp shot` would collect | Effects change fields, not whole values. The name belongs to the parent's owner, the attributes to the directory's owner, and ctime takes the maximum |
| A subdirectory's parent | Let the parent's owner guard it. A move would also need the common ancestor, often the root | A change of parent needs the directory itself, so owning the destination's ancestors below the common ancestor fixes them in place |
| rmdir against a create | | rmdir needs the directory too: only its owner knows that it is empty |
| Locks, reservations and request outcomes against the end of their lease | Ignore those of ended leases on reading. They would leak | Each is keyed by its lease. The end of the lease deletes them, and a write under an ended lease is dropped. Both orders leave nothing |
| A lease's `completed_below`, written by every owner | | Maximum; an outcome below it is not stored |
| A deleted file | Leave it with its directory's owner. The directory can expire first | It becomes an object of its own, and keeps its last path for the rules |
| The list of deleted names | One key per name. A second deletion would hide the first for good | The key includes the time and the inode |
| Retirement against a transfer to the retired site | Rewrite the owner of every inode. That is proportional to the namespace, and misses the concurrent transfer | Inodes keep the retired site's ID, and reads follow the chain of heirs. Chunk locations are masked the same way |
| The policy against any commit | | The owner puts every decision that depends on it, such as an expiry time, into the effect |

## Wrong guesses

- **A hard-linked file can be renamed without its owner.** The keys are disjoint, but exactly-once breaks. A commit by name runs
  at the file's owner; the directory's owner concurrently renames the file; the retry then resolves to the directory's owner,
  which has not seen the first execution and creates a second file. Every change of a name now needs the file's owner.
- **Refusals need no record.** A delayed duplicate of an unlink that failed with ENOENT would remove a file created in the
  meantime. The owner's refusals now enter the deduplication table, at the price of one record each.
- **A rule applies to a hard-linked file if it matches any name.** That is right for placement and residency, and wrong for
  `durability: site`: a save through the scratch name left the protected name with one copy. A test found it. Site durability
  now needs all names.

## Evidence

`TestRandomOperationsConverge` runs 600 random steps on three sites with partial delivery, restarts, lease ends, clocks that go
backward and one retirement. It then compares state hashes and checks every index. 1,000 seeds pass; 40 run by default.
