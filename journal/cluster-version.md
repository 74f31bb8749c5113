# The cluster version

## The problem

Every format check accepted exactly one number, so the first change to a record would have needed an export and an import.
Each replica also plans and hashes records itself. Two builds that apply one Raft log must therefore store identical
bytes, or their site has two hashes for one stream position.

## Where an empty site starts

Founding sites bootstrap without communicating, and a site whose meta disks are lost bootstraps again and may replay its
peers' streams from position 1. It must then start from the state that they started from. The first version of the gate
bootstrapped at the build's highest version, which would have put an emptied site of a version 2 cluster at 3.

| Option | Verdict |
| --- | --- |
| Always start at 2, and rise once all servers answer | Not built. A new cluster with one site still to be installed would keep the defects of version 2, and its root would lack the sticky bit. |
| Ask the peers first | Not built. A founding site could no longer start alone. |
| A key in the configuration | Not built. Released mounts refuse unknown keys, a file written by hand would lack it, and adding it looks like the way to upgrade. |
| The certificate authority's subject | Chosen. `init` creates it once, every node has it, nobody can edit it, and the release ignores it. |

An authority can still be newer than its cluster, if a new `init` prepared servers of the release. A site that bootstrapped
at 3 and is sent a record of format 2 refuses it and copies a peer's state, unless another peer has already confirmed
version 3. At first such a site also refused the connections of all released nodes, so it could never have received that record.

## Knowing that every server is upgraded

Nodes cannot report their versions in records, since a new effect is what has to wait. Reports in site heartbeats would be
relayed around a dead link, but need a second protocol inside each site and can be stale after a downgrade. TLS already
negotiated the wire version, so a build now offers one ALPN name per cluster version. That one mechanism gives the probe
(a handshake, which needs no access rule at a released node), the column in `status`, the refusal of an outdated server
that has no store to refuse, and the version of each client. The costs: the root's owner needs a direct link to every site
for one round, and a node that is downgraded between that round and the commit is refused until it is upgraded again.

## Record hashes

An importer used to encode a record again to verify it, which relies on two builds encoding alike. Changing
`repeated Record` to `repeated bytes` is wire compatible and needs no gate, but changes every user of records. Sending the
bytes beside the decoded fields failed the tests that bound a small record at 400 bytes (538 and 449). So a record of
version 3 travels as its bytes alone, and has both forms in memory. The recall of delegations reads effects from import
commands, and had to unpack them too; otherwise it would have recalled nothing.

The replicas of the originating site still each encode the record. A protobuf library that encodes differently would
diverge them during an upgrade. The replay test below fails on such a library.

## Finding ungated changes

The release's namespace tests were run with a hook that records each command and a checksum of the whole store after it.
Replaying those logs takes under 2 s. A first recording, of 10,896 commands with four random seeds, covered 72% of the
package's statements; the fixture keeps two seeds, for its size. The text of an owner's refusal is part of a record, so
even rewording an error needs the gate.

The comparison was also run once at a larger size and in both directions, after history, save outcomes, stamps and
partial loans had been added. This build stored the same bytes for 416,368 commands from 200 of the release's random
seeds. The release stored the same bytes for about 98,000 commands from this build's tests, forced to version 2, except
for one record that a test constructs with a `body` and no site would emit.

## An upgrade under load

The release's `bench deliver` ran for 90 s on three sites 80 to 250 ms apart, with nine kernel mounts of the release,
6,000 frames a minute and 5 publishes a second, on one machine that was busy with other work. All 18 servers were
restarted into this build, one at a time, within 30 s, and the version had risen 4 s after the last. In this single run
no operation failed and no read was stale, torn or dangling; `fsck` found no problem in 8,286 files. Publishes took
243 ms at the median and 1,180 ms at p99, the restarts included.

One run of the rolling upgrade test stopped a volume 0.8 s after the raise, before its poll had marked its store. The
release opened that store, which is safe, and the other volumes refused its calls. But it passed their `KindUnsupported` on
to a mount, whose close failed. The refusal is now `KindUnavailable`, so clients try another volume, and the test runs a
volume of the release at each site of the upgraded cluster, under load. One run in three then gave EIO for reads: refused
by every peer but reachable by mounts, the volume reported each chunk as unreachable. Volumes therefore answer an outdated
one, and only meta nodes refuse it.

The documented loop `until shotfs status --check` would never have ended in a cluster with a failed save, so the
steps now wait for the restarted node itself.

## An upgrade of 8+2 stripes under load

No test had covered this. The rolling upgrade had three volumes per site, the migration test had seven and no load, and `bench faults --upgrade-from` stops the whole cluster.
None opened a stripe of 1c2dda9 either, since the fixtures have one volume per site. `TestRollingUpgradeOfStripesUnderLoad` and `TestStripesOfVersion3AreKeptAndAMountOfVersion4ReadsThem` now do, and found nothing.

One run also had the history checker. 846fced created three sites 80 to 250 ms apart, each with three meta nodes and 11 volumes, and saved 30 frames of 13 MB.
Its `bench faults record --load 0.5` then ran on one mount of each build per site, beside a new frame of 4 MiB per site every 6 s. All 42 servers were restarted into cc57dc0e by
[the manual's steps](../docs/deployment.md#upgrades), and the load went on for 40 s after the raise. Everything shared four saturated cores.

| | |
| --- | --- |
| The restarts; from the last to cluster version 5 | 244 s; 24 s |
| Operations; of unknown outcome; violations, by the checkers of both builds | 53,279; 0; 0. No interval permitted an error |
| The slowest read; save; publish | 5.8; 12.1; 2.9 s |
| 153 frames, 906 MB, read at every site by mounts with empty caches | All had their SHA-256 |
| `fsck` | No problem in 2,198 files |

The run injected no other fault, and did not wait for the end of the migration to placement groups.

## The policy that a client gets

Mounts of 0.1.0 parse the policy text and refuse unknown keys, and a subtree certificate must not learn of other shows.
While those mounts could connect, both got one excerpt, built from the YAML tree. Dropping whole rules was not enough: comments, anchor names, other patterns
of a rule and brace alternatives all name other shows. A rule whose only effect is `live` must go entirely, and unnamed
rules need their default names written out, because those follow from the position.

The audit of the other calls found rule names in surveys and in `where`, the outside path of a hard-linked file in tree
walks, and three volume calls open to a read-only certificate: save, discard and pin. One channel remains: delegation keys
are hashes, so a confined client that guesses a name and its directory's inode can learn when that name changes.

## Version 5: fixes that were written for an unreleased version 4

Seventy fixes were written before 846fced was released, and changed version 4 in place. Reading their diff found five changes of format:

| Change | What a mixed cluster would have done | Now |
| --- | --- | --- |
| A change may set over 4,096 xattrs | One replica stores the xattrs, another a refusal. For a caller who is not the owner, two different refusals | Version 5 |
| An ACL with an empty mask is ignored | Likewise. The change was one condition in `core.Credentials.HasAccess`, outside the namespace package, and the planner calls it | Version 5 at the owner; mounts at once |
| A stamp's acknowledged position can be unbounded | The release would take it for a position, and refuse a recovery | Version 5 |
| Fences moved to `retired/` | A volume of the release stores an unknown prefix under its own site. A fence without a stream ID then matches the surviving site, and stops it | Written from version 5, also for earlier retirements |
| The tail was removed | A retirement or a recovery drops acknowledged saves, and a new volume reads the wrong site's tail for an old leader | See below |

The release's own namespace tests, recorded as they were, replayed without a difference on the ungated code: none of them has such an ACL or so many xattrs.
So two tests of those cases were run by the release for the fixture. With the gates removed, exactly their logs fail. A replay finds only what the recorded tests reach.

### The tails of the release

| Option | Verdict |
| --- | --- |
| Tell operators to upgrade only while both sites are up | Rejected. An outage can begin during the upgrade, and the remaining old leader then writes a tail. |
| Keep the reader for good | Not built. Every two-site retirement, recovery and `sync` would need the bucket, for objects that nobody writes. |
| Read tails only in a retirement and a recovery | Not built. A `sync` would miss an acknowledged rename of an ancestor, and a rolled-back site its saves. |
| Keep the release's reader at version 4, and import every tail before the raise | Chosen. The writer stays deleted. |

The import follows the probes, after which no server can extend a tail, and the raise depends on the imported records. So a site at version 5 has every tail's records.
Without the import, a site that was rolled back and cannot reach the bucket learns of the raise, and never looks again.
Segments are deleted once the raise is stable. The old fences stay, because a retired site may still run the release.
The first test of that deletion timed out: the retired release uploads its last segment again before each look at its fence. That object is harmless, and the next term deletes it.

Five tests run the release's meta node beside this build: retirement, recovery, rollback, `sync` and the raise. All five fail with the reader disabled.
The release's [bug with a rollback and no bucket](bugs/rollback_without_bucket_discards_tail.md) remains possible for its own tails until the raise.

## Dropping the wire versions 2 and 3

A rolling upgrade now starts from 846fced. Deleted: two ALPN names, unframed connections to volumes, policy excerpts by version, the chunk statuses
for volumes without stamps, and the handling of peers that lack a method. Old mounts already explain a refused handshake, and `status` now does so for an old server.

The gates in the planner stay: an upgraded node replays its Raft log, and a site may import old records, so versions 2 and 3 must still store the same bytes.
The gates in clients and volumes stay too, because one dead node keeps an upgraded cluster at its old version.

Two scripts of rolling upgrades from 0.1.0 became upgrades of the stopped cluster, since their fixes concern what such a cluster has stored.
Each still fails without its fix: `upgrade_leaves_bucket_unadopted` and `upgrade_trial_leaves_volumes_unadopted`.
