# Deletion while a site is cut off

## Problem

A chunk was deleted only once every site had applied its release and reported its pins. So one cut-off site stopped deletion everywhere, and after `repair_delay` the others
copied a third of all data until 2% of their space was left. At the peak rate five sites would fill in 17 to 31 hours (computed).

The cut-off site needs no chunk that it has never heard of. But its last report is only a lower bound of what it has imported: a one-way link, or a relay, can keep feeding it.
And when it returns, it replays every intermediate state, in which a file's current version may be one that has long been deleted.

## Options

| Option | Verdict |
| --- | --- |
| Delete after a timeout, beyond the site's last report | Wrong: the report is a lower bound |
| All connected sites agree on an upper bound, and stop sending and relaying records beyond it | Needs a round among five sites that survives elections, restores and a second cut. It still leaves the replay of intermediate states |
| That, and the returning site copies a peer's state | It serves nothing during the copy, loses its leases, and stays down if the link fails again. A state of 320 GB takes 43 minutes at 1 Gbit/s (computed) |
| That, and it ingests the net change in one step | The best behavior, and not built. [catch-up.md](catch-up.md) says what it needs |
| The returning site serves nothing until it has caught up | A second cut would leave it unable to serve even its own files |
| The bound is a record in the writer's own stream, and the returning site refuses only the versions behind it | Chosen, and then [narrowed](#reading-during-the-catch-up) to those that are gone |

## Design

A site that has not reached a peer for 45 s emits a record that *excludes* it, and another once they are connected again. The word *fence* already had three meanings.
A stream is imported in order, so the excluded site learns of the exclusion before it learns of any version behind it, by whatever route. No agreement between sites is needed, and no
safety depends on a timeout. `internal/meta/namespace/exclusion.go` has the two rules.

- An inode notes, for each excluded site, the first version that its owner added during the exclusion. That costs about 15 bytes in the files that were written in a cut.
- A garbage entry notes the sites that it need not wait for. It gets them only if the site that added the chunk also releases it, within the same exclusion.
- A second cursor over the garbage queue collects those entries, by the reports of the sites that are present.
- One check of every answer to a client refuses the hidden versions. Placement and the other internal readers still see them, and retry what fails.

Each of these cases came from looking for a way to break it:

| Case | Rule |
| --- | --- |
| The excluded site's client wrote the version, just before the exclusion ended. It holds the chunks without a lookup | The version ends the file's excluded range for that site |
| Its meta nodes are down, but its volumes take off-site copies. It would refuse a file that it holds | Likewise |
| A pushed append has only its suffix, and the fetched record before it lacks inline bytes that were deleted. The live tail would be lost there | Inline bytes always wait for every site. So manifests are never hidden either |
| An isolated site deletes a chunk from the bucket and is then lost, with the only record of the release | A second site must have applied the release |
| A second site is cut off later, and has seen a version that the first has not | Ranges are by site |
| A new site copies a state from inside an exclusion, and is not excluded itself | It first applies what the peers had when they listed it as a member |
| A snapshot shows a version that has expired | Its preserved extents count as hidden too |

## Reading during the catch-up

At first the returning site refused every version of the interval until it had applied the end, even if nothing had been deleted. If the excluding site was lost before its ending record, that lasted until its retirement.
846fced read all of those versions.

| Option | Verdict |
| --- | --- |
| Peers announce the latest birth or supersession of any deleted chunk | One directory with `keep_versions: 0`, or one dropped copy, moves that bound to the end of the cut and hides everything |
| That, and dropped copies wait for the excluded site | A site under `evict_origin` fills up again |
| The sender marks each record whose chunks still exist | Exact, but a random read at the sender and a write at the receiver for each of 60 million records, few of which anybody opens |
| The returning site asks a peer when a lookup meets such a chunk | Chosen. It is exact, stores nothing, and costs the catch-up nothing |

The answer has the chunk's present locations, which replace dropped ones. It holds until the asking site has applied a later drop, which the generation shows. The meta node refuses the lookup at once, asks in the background,
and the client polls from every 20 ms, so the other queries of a stream do not wait.

An answer must stay true although the asking site may be cut off again. It does once the peer has applied the end of the exclusion. Without that record, the excluding site may be alive in another partition and release the chunk later.
So every site that reaches the excluded one emits a *revocation*. A deletion needs a report of the answering peer that covers the release, and the deleting site has applied all that a report covers, so it has the revocation by then.

| Case | Rule |
| --- | --- |
| The answering peer is excluded from the chunk too, so nobody needs its report | It does not answer from a revocation |
| The only copy of a revocation is lost with its site | A retirement and a recovery revoke every exclusion |
| The excluding site returns, and the excluded one is cut off again | It ends the revoked exclusion and begins another |
| The chunk was released after the end of the exclusion | The garbage entry answers, because it waits for the asking site |
| A live file's periodic save has no retention, so even a short cut would hide it | Its release waits for every site |

## The price

- A version that was saved and then expired or purged within the exclusion is refused while it is current at the returning site. With the default `keep_versions` that takes a cut of over 24 hours.
  Lookups wait for 7 s, which covers about 500,000 records (computed). An older version would break causality, and a newer one would too if it is a manifest.
- A meta node's first lookup of any other version of the interval takes a round trip. If the site is cut off again before the end of the interval, the versions that it has not looked up give EIO at the lookup, where 846fced gave it at the read.

To hide the first price, readers would have to stay on the state before the deleted range. A database snapshot does not suffice, because the site's own saves continue and must be visible.
It needs two states that both apply the site's own records, and a switch on every replica, which is most of [a catch-up in one step](catch-up.md#what-a-catch-up-in-one-step-needs). That was not built.

## Proof

`TestExclusionSeeds` adds cuts that outlast an exclusion timeout of 1.5 to 8 s to the usual faults: isolation, either direction alone, input through one relay, two sites together or apart, and halves.
A third of the seeds use offline mode and a quarter the bucket's fences; chunks are in the bucket in all. Fetches deliver few records at a time, and after *every* import at an excluded site,
each version that a client could open must have every listed copy.

Seeds 1 to 600 and 10,001 to 10,450 ran. They changed exclusions 25,000 times, and the checks met 13,600 references to a deleted copy, all of them hidden. All pass but 10,038, in which the chunk in question was never deleted.
There a site in offline mode adds a new site, and a peer imports a record whose second copy it cannot see. That was [a defect of offline mode](bugs/deferred_copy_at_a_site_that_is_added_later.md).
Seed numbers hold for one build only. Snapshots are covered by one scenario, and by later seeds with `-combined`, which checks the copies of every file in a snapshot too.

| Deliberate break | Seeds of 20 that fail | Scenario tests that fail |
| --- | --- | --- |
| No version is hidden | 13 | 3 |
| Chunks from before the exclusion are deleted too | 13 | 3 |
| One excluded site suffices where two are absent | 5 | 1 |
| A file's range outlasts its exclusion | 1 | 0 |
| The pins of the present sites are ignored | 1 | 0; one has since been extended to that case |
| A site is excluded from what its client wrote | 0 | 1 |
| No second site is required in the collection | 0 | 0: an isolated site also begins no exclusion, so this check is a second guard |

On real processes, `TestVersionsWrittenDuringACutAreDeletedAndNeverShown` fails if the meta nodes do not check their answers.

It then keeps the excluding site paused, and the returning one reads a file of the interval. That lookup took 177 ms in one run.

Since sites ask for chunks, the seeds also move the copies of long-lived files, and take answers from any peer across cuts, because one must be safe at every instant. Without those two, no seed noticed any of these breaks.

| Deliberate break | Seeds of 20 that fail | Scenario tests that fail |
| --- | --- | --- |
| A peer answers before the end or a revocation | 1 | Not run; one was added for it |
| Deletion ignores a revocation | 1 | 1 |
| Dropped locations are not replaced | 1 | 1 |
| A peer answers for garbage of the exclusion | 3 | 0 |
| An answer outlasts a later drop | 0 | 1 |
| An excluded peer answers from a revocation | 0 | 1 |

An independent tester, a model, read at a returning site while the excluding one was paused, in one run: a listing of 1,500 files with attributes, a sealed tree, a snapshot and re-rendered frames were all right.
After a second cut, three files that it had not looked up gave EIO within 7.2 s in all, and were readable after the heal.

Failures on the way, none of them a deleted chunk that a client could see:

- A first workload started all faults together. Few chunks were deleted before a cut healed, and only 3 of 20 seeds noticed that nothing was hidden. Long cuts now begin before the other faults.
- The new check read a closed database at the end of one run.
- In 4 of 600 seeds the check of offline mode's second copies reported a hidden version. It now applies to every version that a client could open.
- In one, a restored site could not drain its backlog: the file that had lost its bytes had a hard link in another site's directory, so the modeled administrator could not remove it. It now saves the file again, as the manual says.

## Measured

Three sites of real processes on 4 busy cores, one run each. One site overwrote 300 files of 70 KB at 50 a second, with `keep_versions: 10s`. The figures are the bytes stored at the writing site.

| Seconds since the cut | 0 | 24 | 48 | 60 | 73 | 97 | 8 s after the heal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, MiB | 158 | 295 | 465 | 550 | 636 | 806 | 154 |
| After, MiB | 148 | 295 | 466 | 552 | 592 | 595 | 150 |

Growth stops after the 45 s, the 6 s for which a version is current, and its retention. No save failed, and `fsck` found nothing afterwards.

## Repair

While a location is silent, a site takes copies that no rule asks for only until it is 75% full. The rest is about a day of peak saves at the documented size. After a retirement the repair uses all the space, as before.

| Other reserve | Why not |
| --- | --- |
| A day at the measured write rate | The rate at night says nothing of the next day's, one burst would stop all repair, and repair's own writes count |
| A fraction of the capacity | On a disk that is shared with other data, a nearly empty site would never repair. So it is a third of the stored bytes |

The reserve is tested with simulated volumes only.

The time until a site is full extrapolates its net growth of 30 minutes. Volumes that join or fall silent do not count as growth. In the run above it read 15 to 18 hours while the site grew; 7.1 MiB/s into 348 GiB is 14.

## Due expiries of the cut-off owner

The expiry queue is ordered by time, across owners, and each leader read all due entries twice a second. Now one scan reads the last minute, and under a backlog only what is new, with the whole minute every 30 s.
A second scan reads what is older, at 512 entries a second until it finds one of its own. An index by owner would have to be rewritten at each change of owner and each retirement.

With about 60,000 versions of the cut-off owner coming due at 2,500 a second, each other leader used 0.23 to 0.24 cores before and 0.09 after, one run each. The owner's own leader used 0.05.
