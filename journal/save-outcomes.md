# One recorded outcome per save

## The problem

Findings 21, 24, 27 and 28 in [promise-checks.md](promise-checks.md) each repeated an append. A request ID dies with its
lease, or with any later mutation, so the retry inferred the outcome from the file's versions. Each fix added a probe
of one more site that might hold the answer, and the next finding moved the file somewhere else. None of that code ran
in the simulation.

## Where the outcome lives

Only the chosen options in this file were built; the others were compared on paper.

| Option | Verdict |
| --- | --- |
| Keep request outcomes after the lease ends | One failed save stops the lease's watermark, so every later outcome stays too |
| Index retained versions by ID | `keep_versions: 0` and merged appends drop the evidence, and absence says nothing of a send still in a queue |
| A table by save ID, with a fence | Chosen |

A client in doubt sends a commit that only resolves. It takes the route of the real one, so it reaches the site that
would execute a delayed send. That site returns the outcome, or records a refusal under the request ID in doubt. Without the fence,
"rejected" would be a guess: a retry refused after `mv f f.bak` could be followed by the first send, which names the inode.

The next commit carries the acknowledgements, so a save costs no message more: two point reads, a write and a deletion.
A stored save is not acknowledged, because after a power loss its record may reappear.

Outcomes are ordered by the client's time, and expire by a horizon that only rises. The first idea refused any save
below the horizon, which would have let a wrong clock stop a mount. Only resolution consults it now, and answers "unknown".

## A distant writer against a fast one

A commit names the version that its site last saw. With the file rewritten faster than a round trip, it conflicted for 28 s.

| Option | Verdict |
| --- | --- |
| Replace any version committed before a deadline | "A delayed commit never replaces a later save" would depend on clocks, and on a killed mount waiting out the deadline |
| Order the save just before the concurrent ones | Linearizable, but the last close would lose, and its content would never be current |
| The owner delays other changes to the name until the client's next commit | Chosen. It is memory of one leader, changes no format and also serves old mounts |

With 250 ms between the sites and the owner's mount rewriting without pause, the distant close took 546 ms, and 541 ms
against a temporary file and rename (one run each). The fast writer pays one such round trip.

## Retries

Two failed saves of one file have the same base, so the second conflicted with the first. Accepting any of the mount's
own versions as a base is wrong: its append may have landed on another client's save, which the following overwrite would
then destroy. Each save passes its version on only if it directly followed its own base.

That was still too generous. The history checker found a lost update in 4 of 4 runs: two locked increments had both read one
version and failed, and the retry put the second over the first. A save that may derive from its base no longer follows content that its writer never saw.

"The writer held a lock" cannot be decided per file, since a journal is guarded by a lock on its database, or per
process, since `flock 9` exits at once. Any lock of the mount counts. A workstation with an open database therefore retries nothing by itself.

Whether a new name was created and removed meanwhile is read from the directory's history. A tombstone per removed name
would have been 400 million keys a week at peak.

## What the simulation found

Its clients interrupt a fifth of their saves and drop the lease under a tenth. One seed in seven starts at cluster version 2.

Seed 97 of the first 200 committed a creation twice. It was sent at version 2 and renamed, and its retry at version 3 found the name
free, as it had been. An unchanged base proves nothing when the base is absence. Such a retry now needs its inode ID to be
unused, within the retention of deleted files. A creating append has no such proof and stays unknown.

Seed 1294 of 1,500 appended a line twice. The first fence was a minimum attempt number, stored with the outcome. Outcomes last 15 s in the
simulation, so both expired while the first send was still queued. That needs a 30-day delay in production, or a clock that is 30 days behind.
The fence is now an entry of the request table, which lasts exactly as long as the send can execute. That also removed the attempt numbers.

Seed 9610 replaced a later append, again at version 2. A close whose lease changed observed the file anew and moved its base while its
first send was in doubt, so the "unchanged base" of its retry was the wrong one. A save in doubt now keeps its base.

Seed 2975 was a fault of the check. It required a retry's record to follow what the site had seen at the first send, but a restore had lost
an unreplicated record in between. Each request ID is now checked against its own vector, as for other mutations.
Seed 280 resent one request ID after an unannounced restore, so the check uses the lowest vector of that request's sends.

| Rule removed | Seeds that fail, of 30 |
| --- | --- |
| Outcomes are recorded | 22 |
| Resolution fences the request | 1 |
| Resolution runs at the owner | 0, probably because the next request carries the fence there, and finds the outcome itself |

Without turns, `TestDistantSaveSucceedsWhileAnotherSiteKeepsReplacingTheFile` fails.
