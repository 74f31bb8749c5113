# The promises

A model that wrote none of the code listed what the requirements and the manual promise, as of 8489b18c. The manual has the exact wording.
Tests and bug reports cite these IDs, so none is reused. [The promise checks](promise-checks.md) say which were checked, and the
[known issues](../docs/known-issues.md) are the exceptions.

## The requirements

B1 to B16 are the original requirements. [Performance](../docs/performance.md) says which targets are missed.

- B1. A file created at any site appears at every other site under the same path.
- B2. Its bytes are pulled on first read or pushed ahead by declarative rules, such as path patterns.
- B3. A published manifest shows up on the owning site's timeline within 5 s.
- B4. No name appears before its bytes can be read, and no old frame is served after a re-render.
- B5. The system serves six sites 80 to 250 ms apart, 2,400 artists, 18,000 render nodes, 4 PB, 300 million files and 40,000 frames a minute.
- B6. Each site has a replica of the whole namespace; each file has versioned instances on site volumes or in a shared object store.
- B7. With 30,000 files a minute created in one directory, replication to five sites keeps up and manifests still arrive within 5 s.
- B8. When 3,000 nodes at a remote site open one 20 GB texture set at once, each file crosses the WAN once.
- B9. While objectives over millions of paths are re-evaluated and files are overwritten, no stale instance is served as current.
- B10. A write is saved once close or fsync returns, and then survives any crash of any single machine or site.
- B11. A path is visible at a site only once its content at that version is retrievable.
- B12. At any site a file's version never goes backwards; an open returns the version that the site's namespace shows, or a newer one.
- B13. Changes from a connected site appear everywhere within 5 s at normal load.
- B14. A cut-off site keeps serving its own files and its local up-to-date instances.
- B15. Fetches and namespace changes that need an unreachable site fail with an error, and never return stale or partial data.
- B16. The system itself is written in Go.
- B17. Target: six sites save 40,000 frames of 13 MB a minute, with publish p99 under 1 s and no wrong read.
- B18. Target: a real shot is verified at every other site within 5 s of its last close, at p99.
- B19. Target: a site of three voters commits 30,000 changes a second, and holds a billion files.
- B20. Target: during a day's cut the other sites stop growing after `keep_versions`, and the site catches up in 5 minutes.

## Core guarantees

From [guarantees.md](../docs/guarantees.md), [architecture.md](../docs/architecture.md) and [operations.md](../docs/operations.md#outages).

- G1. The promises hold while one location is lost or cut off and each other site has lost one node. Beyond that, calls may fail or wait but give no wrong answer.
- G2. After fsync, a file's last close, a rename or a link succeeds, the change survives the loss of any one machine or site.
- G3. A version is visible only once all its bytes can be read, even if the writer's site dies that instant.
- G4. Once a client of a site has seen a version, no client of that site opens an older one; open returns what stat showed, or newer.
- G5. A change is visible within 5 s at every site that has a quorum and is connected, directly or through others.
- G6. A cut-off site serves every file whose current version it holds, also after a restart.
- G7. A call that needs an unreachable site never gives ENOENT, an older version, zeros or a short read.
- G8. It fails within 10 s; close, fsync and calls whose own site is down fail within `save_timeout` (30 s). A local election adds up to 4 s, and the count restarts at a site's return while its backlog shrinks.
- G9. Those times count from the start of the outage; later calls fail at once with EIO, and the mount's log names the cause.
- G10. Whoever sees a manifest sees everything that its publisher's site had seen, or newer.
- G11. Other clients see whole versions only, and a read descriptor keeps its content, size and mtime until it takes a lock.
- G12. All sites converge with no conflict copies; `O_EXCL`, `mkdir` and `rename` are atomic across sites; a contended name waits at most 4 s for a distant save.
- G13. An operation that returned an error took effect wholly or not at all, and a failed save never replaces a later one.
- G14. Each saved `O_APPEND` write is in the file exactly once.
- G15. Read-modify-write under a lock is linearizable across sites.
- G16. Losing a node causes no error, nor does losing a link or the bucket while another site is reachable. Losing a site fails only changes to what it owns.
- G17. Under the history checker's faults, no call but a write or close takes 30 s, and every operation returns within 80 s; a violation gives exit code 1.
- G18. Neither lookups nor consensus cross the WAN, and a mount talks only to its own site.
- G19. A client or directory with few changes in progress is admitted at once, ahead of bulk writers; a file of up to 64 KiB arrives with its name.
- G20. No save commits twice, whatever the retries or leases.
- G21. A chunk is deleted only once every site that is not excluded from it has applied its release, and no lease pins it; never by age alone.
- G22. Ownership never moves by timeout; a borrowed object accepts changes and returns within 10 s.
- G23. No promise depends on a clock, except that delegations and seals need clock rates within 4%.

## Mount and POSIX behaviour

From [filesystem.md](../docs/filesystem.md).

- F1. The mount runs on Linux 5.10 or later; root's mount serves all users, another user's only that user.
- F2. Last close, `fsync`, `msync(MS_SYNC)`, `rename`, `link` and release of an exclusive lock have saved the file durably when they return.
- F3. Other mounts see writes, truncation and a new name only after the save; the writer's mount sees them at once.
- F4. Closing a `dup` or `fork` copy does not save while the closer, its parent, the opener or a writer still has a descriptor of that open.
- F5. A close by an open or process that wrote nothing (`9>>f`, `flock f true`) does not save another's unfinished overwrite, nor undo a later save.
- F6. If a signal kills a writer, the previous version stays, and later closes of opens that shared its bytes fail with EIO; `O_APPEND` and live files are saved.
- F7. Stores to a shared mapping after close are saved in the background after `munmap`.
- F8. A process killed while it waits for the mount ends within about 1 s; signals never interrupt a save.
- F9. During a save the file can be read and written; a write waits only behind `fsync` or 64 MiB of pending writes.
- F10. A process that the mount cannot inspect may read; its write opens fail with EACCES and the log names the cause.
- F11. The cache stays within `--cache-size` (10 GiB), leaves 5% of the disk free (at most 1 GiB), and survives a restart. Staged trees are outside that size.
- F12. On SIGTERM the mount finishes saves in progress and unmounts even if busy; a file still open is not saved, and its writer gets an error.
- F13. After a crash the mount point gives ENOTCONN until it is replaced, atomically for root.
- F14. A killed mount leaves no partial frame: unsaved files keep their previous version, their chunks are deleted, and its locks end after 30 s.
- F15. Open `*.log` and `*.rqlog` files are saved every 2 s with up to 100 per site, 20 s with 1,000 and 60 s with 3,000 or more; writes continue in an outage.
- F16. A delegated lookup is current; a paused or dead holder delays a change once, by at most 0.26 s.
- F17. The mount reads ahead along sequences; for small files, bytes fetched and not read stay under twice the bytes read plus 2 MiB.
- F18. Permissions with all groups, setgid and sticky directories, ACLs, xattrs, hard links, sparse files, `mmap`, nanosecond times, `RENAME_NOREPLACE` and `RENAME_EXCHANGE` work as usual.
- F19. `flock`, `fcntl` and OFD locks work across sites, and taking one moves the descriptor to the current content.
- F20. Once a file is changed under an exclusive lock on a part of it, its saves change only the bytes that were written, so mounts can write disjoint ranges.
- F21. A mount loses its locks if it cannot renew its lease for 30 s, or if its site is unreachable for 30 s and a call elsewhere conflicts. Their holders then cannot save.
- F22. After a write error nothing is saved. A partial change to a file deleted elsewhere fails; an overwrite or append recreates it.
- F23. `fsync` of a directory waits until its `mkdir`, `unlink`, `symlink` and attribute changes are replicated, and fails once with EIO if a restore may have lost one.
- F24. Inode numbers never change, except when two creates race without `O_EXCL`; a read-only mount gives EROFS; mounts are `nosuid` and `nodev`.
- F25. File `rename`, `link`, `unlink`, `mkdir`, `symlink` and `O_EXCL` run in parallel and do not block lookups, creates or listings.
- F26. Limits, each with its errno: 1 TiB a file, 255-byte names, 4,095-byte link targets, 65,000 links, depth 1,024, xattrs of 64 KiB a value and 256 KiB a file; none on directory entries.

## Failed saves

From [failed-saves.md](../docs/failed-saves.md).

- E1. A failed close or fsync returns EIO, ENOSPC, EDQUOT or EROFS, and the mount keeps the bytes across restarts.
- E2. A rename of that file fails until it is saved.
- E3. `errors` lists failed saves in close order, retries or discards them, and exits with 1 while any remains.
- E4. A user sees only their own; only root and the mount's user see all and can read the kept file.
- E5. Once the sites are reachable the mount retries oldest first and stops at the first that needs a person, so no manifest precedes its frames.
- E6. A retry conflicts if the file was overwritten, deleted, renamed, created or locked by another; an append goes after the newer version.
- E7. Failed saves of one file commit in order.
- E8. A `rejected` save commits only by a retry; an `unknown` one is checked at the owner first. Outcomes are kept until acknowledged, or for 30 days.
- E9. Killed writers' bytes are listed as `retry: never` and hold back no retry; the latest 100 are kept, up to 1 GiB.

## Snapshots

From [snapshots.md](../docs/snapshots.md).

- T1. A snapshot is durable when `snapshot create` returns, and a site shows it like any other change.
- T2. It has every save that returned before the command began, at any site, and none that began after it returned.
- T3. It is closed under causality: with a manifest it has every frame that the manifest's writer had seen.
- T4. Every site shows the same content, and later changes do not affect it, under any `keep_versions`.
- T5. Its files are whole versions, and a change to one gives EROFS. An open file stays readable after the snapshot's deletion.
- T6. The command fails, and leaves nothing, if an unreachable site owns a part of the tree, or the caller's site is cut off or in offline mode.
- T7. `snapshot delete` removes it, and frees what nothing else needs. Nobody can delete it before its `--keep-until`.
- T8. A `snapshot` rule takes one in every period, and deletes it after `keep`.
- T9. `restore` from a snapshot returns names, content, links, permissions and xattrs, atomically per file.

## Staging

From [staging.md](../docs/staging.md).

- H1. Once `stage` exits with 0, the whole tree is durable, and visible like any other change.
- H2. After any failure, kill or crash, other mounts and snapshots show the whole tree or nothing.
- H3. If the command fails, nothing appears and its exit code is passed on.
- H4. The commit keeps owners, modes, times, inode numbers, links, holes and xattrs. The bytes of a discarded tree are deleted.

## Seals

From [sealing.md](../docs/sealing.md).

- V1. From the return of `seal` until an `unseal`, every change in the tree gives EROFS at every site, also the close of a file that was open.
- V2. So its content is constant meanwhile.
- V3. The seal is durable, and the tree has every save that returned before the call, at any site.
- V4. After `unseal` the tree accepts changes, and no mount shows its sealed state, even one that was paused.
- V5. `seal` fails only if the unreachable site is the caller's or owns a part of the tree. `unseal` needs every site.

## Quotas

From [quotas.md](../docs/quotas.md).

- Q1. A tree that one site owns never exceeds its limits, wherever the writers are. N groups of owners that are cut off from each other can each use the room that was left.
- Q2. A refused change gives EDQUOT and has no effect, until `errors --retry`.
- Q3. `quota show`, `df` and `du` give totals that are as current as a lookup.
- Q4. A save that a quota accepts has every other guarantee. A change that adds nothing succeeds above the limit.

## Archive

From [archive.md](../docs/archive.md).

- W1. A file's last site copy is dropped only after the bucket's has been read and checksummed. A missing or corrupt object is replaced first.
- W2. With `redundancy: multi_site` at every site, the rule leaves no site copy, and `wait` returns once that is so.
- W3. While the bucket is unreachable, a read that no cache serves gives EIO within 10 s. The loss of a site leaves archived files readable.
- W4. After an audit finds an archived chunk lost, no site archives anything more.

## Deletion during a cut

From [replication.md](../docs/replication.md#deletion-during-a-cut).

- X1. From 45 s into a site's cut, the others delete what they both write and release, unless all voters of the deleting site have restarted meanwhile.
- X2. The returning site never shows a version whose bytes are gone, and reads every other one.

## Placement, residency, versions and restore

From [placement.md](../docs/placement.md).

- R1. Without a policy a file stays at its writer's site and one other location; other sites fetch it on first read.
- R2. `place_on` gives each named location an instance of each current version, in `priority` order.
- R3. Matching rules combine by union (`place_on`), intersection (residency) or last rule (all other keys); a hard-linked file matches by any name.
- R4. A version is always in two failure domains, unless it has `durability: site` or is archived; a surplus copy is dropped only after two other locations have checksummed theirs.
- R5. A rename or link out of `durability: site` first adds the off-site copy.
- R6. Versions and deleted files are retained for `keep_versions` (24 h); inline files move to volumes after `keep_inline` (6 h); an `owner` rule overrides `shotfs owner`.
- R7. An age takes effect late by at most a sixteenth of the wait plus 2 s, and at most 35 minutes.
- R8. An invalid policy, including residency with fewer than two locations, is refused with line and cause, and the active one stays. `policy check` needs no cluster.
- R9. A policy may have 1 MiB and 20,000 globs; a site 4,096 pins of up to 90 days.
- R10. An excluded location holds no byte of a confined file; reads and saves there give EACCES; relays pass only through allowed sites and store nothing.
- R11. A rename or link that could change a file's allowed locations fails with EXDEV.
- R12. A later residency rule removes current, retained and deleted versions from volumes, caches and meta nodes; only then does status say `enforced` and `wait` return.
- R13. `policy plan` lists changed rules, files and bytes per location, and rules that match nothing; `policy show` prints the policy as written; `where` explains each instance.
- R14. `wait` returns once no copy must be added or dropped and owner rules are met; on timeout it exits with 1 and says why.
- R15. `prefetch` fills a site's cache or fails if the tree does not fit; a pin keeps it cached and fetches new versions; after `--pin 0` it is evictable within 30 minutes.
- R16. `fsck` checksums every instance, schedules repairs and exits with 1 on a problem; `du` gives current, retained and unprotected bytes.
- R17. `versions` lists every retained file, version and link that a path has held, even if the path is gone.
- R18. `restore --at` returns names, content, links, mode, owner, group and ACLs to that time, atomically per file, and can itself be undone.
- R19. It is refused with nothing changed if PATH did not exist, something expired, or `sync` fails; `--dry-run` makes every check.
- R20. `restore FILE` undoes the last overwrite, replacement or deletion; `restore DIRECTORY` brings back deleted entries and removes nothing.
- R21. Files get another instance after a location is unreachable for 10 minutes, at sites under 75% full, and at once after a retirement; a site refetches chunks that it lost.
- R22. An unreadable file delays no other; placement resumes after a leader change, and stops at 2% free (at most 64 GiB) to leave space for saves.
- R23. Under `place_on` a chunk is pushed as it is uploaded. No close waits for that, and the chunk crosses to each site once.

## Pipeline commands and Go client

From [pipeline.md](../docs/pipeline.md), [farm.md](../docs/farm.md) and [python.md](../docs/python.md).

- C1. `sync PATH` returns once this site shows everything saved under PATH anywhere; it exits with 1 for an unreachable owner, a catch-up over 9 s or a missing path.
- C2. `exec` names each file that the command or a descendant failed to read or save (up to 1,000), and exits with 1, or with the command's nonzero code.
- C3. `verify` syncs, reads every file from the volumes, and exits with 1 for corrupt, unreadable, missing or empty frames or a missing pass.
- C4. The task wrapper exits with 0 only if every input was read and every frame is saved, complete and intact.
- C5. Every save is atomic, so a manifest needs no temporary name; in place it takes one WAN round trip.
- C6. `shotfs cp` and `rm` return once the result survives a site's loss; each file is atomic, and a failed entry gives exit code 1.
- C7. `cp` keeps holes, mtimes, `user.*` xattrs and symbolic links, and merges directories; `rm` follows no link, and `restore --at` undoes it.
- C8. A copy within a mount is cloned where the source lies, without sending its bytes over the WAN, and is then independent of the source.
- C9. `watch` gives changes in causal order, each once readable at the site, with no gap after a node failure or a resumed cursor.
- C10. Cursors last 10 minutes; an expired one, or 10 s without a meta node, gives exit code 1.
- C11. `import` and `export` keep owners, modes, nanosecond times, hard and symbolic links, holes, xattrs and ACLs; each exported file is one whole version.
- C12. They resume after any interruption, never delete a file that the source lacks, and report an uncopied file with exit code 1.
- C13. The Go client gives a mount's guarantees; `Client` and `File` are safe for concurrent use.
- C14. Its errors match io/fs and syscall errors; unreachable data gives EIO, never `fs.ErrNotExist`.
- C15. A `File` reads its opened version plus its own writes, which nobody sees until `Sync` or `Close`; `Abort` discards them.
- C16. `File.Sync`, `File.Close`, `Rename`, `Copy` and `RemoveAll` are durable once they return nil.
- C17. `ReadFile` and `WriteFile` deal in whole versions; `Publish` is causal; `Version` rises with each save; `ReadDir` is ordered by name.
- C18. A client's memory budgets are 256 MiB of cache, 256 MiB of writes, 64 MiB during a commit and 128 MiB of uploads.
- C19. The timeline example loses no manifest across a crash or an expired cursor.
- C20. `locate` gives the bytes that each site lacks and the time to fetch them, or `null`; an unresolved path gives exit code 1.
- C21. The Python package raises `OSError` with the errno, survives a fork, and `publish` leaves the previous manifest after an exception.

## Storage, stripes and bucket

From [storage.md](../docs/storage.md) and [bucket.md](../docs/bucket.md).

- S1. Every read is checksummed, in 64 KiB blocks, by the volume and again by the client.
- S2. A read or the scrub that finds corruption uses the other copies and replaces the bad one.
- S3. Sites of 2 to 5 machines keep two copies and survive one loss; larger ones stripe chunks of 256 KiB or more at 1.67 to 1.25 bytes per byte and survive two.
- S4. A save returns once all fragments but one are durable, or stores whole copies; a missing or corrupt fragment is reconstructed and verified.
- S5. Layout conversion resumes after a restart, and deletes an old copy only after reading back all new ones.
- S6. A save gives ENOSPC if the site lacks two machines with space or all other locations are full; caches shrink first and old versions stay intact.
- S7. A site fetches each requested block over the WAN once, for all readers and pre-sync; losing a volume does not repeat a hot chunk's transfer.
- S8. Links are shared 64:16:4:1:0.5 by reads and saves, three pre-sync priorities and repair, and equally by the shows of a class; a read promotes a queued pre-sync.
- S9. A volume admits at most 9.75 times its link memory, 1,664 MiB and its repairs; a mount keeps at most 32 MiB of read-ahead in memory.
- S10. A stopped, wrong, paused or slow peer mount delays a read by one failed call or 1 to 5 s (times up to four) before a volume serves it.
- S11. Requests bypass a volume that is silent for 0.75 to 1.5 s; with every source silent for 7 to 8 s, reads give EIO.
- S12. Copies of a volume that is silent for `repair_delay`, removed or emptied are restored; a returning volume's copies are checked before they count.
- S13. A dead writer's uncommitted chunks are deleted once every site knows that its lease ended.
- S14. A namespace that is empty, foreign or behind the stamps neither serves nor deletes until it has recovered.
- S15. A bucket object counts only if it can be read; the audit replaces missing ones within `audit_interval` (7 days).
- S16. A failing bucket gets at most 5 attempts, saves and reads use other locations, and `status` gives the error code.
- S17. A deletion in a versioned bucket removes every version; running volumes pick up new credentials.
- S18. With one site, close, fsync and rename return only once the bucket has the record; a checkpoint is written at least every 20 hours.
- S19. With two sites and a bucket, a site keeps saving in its own directories from 3 s into the other's outage.
- S20. A volume refuses a fragment that a mount has computed wrongly, and no fragment of another stripe takes part in a read.

## Operations: drain, remove, retire, add, offline mode, backup, restore, rebuild

From [operations.md](../docs/operations.md) and [replication.md](../docs/replication.md).

- O1. A node with an empty or old disk catches up before it votes or its copies count.
- O2. Below 512 MiB free a meta node gives up leadership and later resumes without a restart; with all full, changes give ENOSPC and reads continue.
- O3. `node drain` moves a node's chunks or vote, waits until done and can be cancelled; `node remove --force` starts repair at once.
- O4. Drain and remove refuse to leave under two machines in a role, too few for a stripe, or too little space for a narrower layout.
- O5. An added volume receives its share of the chunks.
- O6. `site add` waits until the site has the namespace; the transfer resumes after an interruption of up to 9 minutes.
- O7. `owner` hands a tree, with its hard-linked files, to a site, and can be repeated.
- O8. `site retire` fences the site for good, keeps the longest prefix of its stream and gives its directories to the heir; a reachable site needs `--force`.
- O9. After a power loss a site restarts with 3 of 3 or 4 of 5 voters and no other site; its saved files stay readable elsewhere.
- O10. `site offline` is refused while the site reaches another; otherwise saves and renames in its own directories succeed on two machines. Restarts and elections keep the mode.
- O11. Afterwards others see its changes in order, each once it has a second copy; the mode ends by itself, and `status` shows the backlog and what stops it.
- O12. A forced recovery loses no successful close or rename, except under `durability: site` or from offline mode.
- O13. No single loss needs a backup.
- O14. A site on restored, old or empty meta disks serves nothing until it has recovered from every peer, and returns to the present; its volumes refill.
- O15. `site rebuild` restores the only site from the bucket and can be repeated; old machines fail their next save, and idle ones stop within 10 s.
- O16. With a transit site, a site whose long links are down keeps saving in its own directories, with every promise.
- O17. A leader hands over if its log writes take over 20 ms and five times another voter's, if it is starved of CPU, or if it alone loses its route to the other sites.

## Upgrade and formats

U2 to U6, and the next three sections, are as listed at 1c2dda9. They were not compared with the manual again.

- U1. A cluster of 846fced upgrades one node at a time, in any order, under load, and its mounts keep working. What earlier releases stored still opens.
- U2. At cluster version 2 the namespace is byte for byte that of 0.1.0, and a server can return to the previous package.
- U3. The version rises only once every server supports it, within seconds, and never falls; until then `status` lists the remaining nodes.
- U4. An older server then refuses its store or is ignored; older clients are still served.
- U5. Every stored and wire format has a version, and another version is refused or ignored as the table says; failed saves of format 1 are converted.
- U6. An unknown configuration key or invalid value is refused with its line.

## Access and security

- A1. Every connection uses mutual TLS 1.3, except HTTPS to the bucket.
- A2. Servers enforce a certificate's role, site, subtree and read-only flag; only `admin` changes rules, sites and nodes.
- A3. A subtree certificate gets only rules that can match there, and no history from before a file entered it; a read-only one cannot set or end a pin.
- A4. With `--root-squash` the mount treats root as 65534, and the Go client refuses the certificate.
- A5. Users need no key: the mount serves the daily commands, up to 256 at once, under the caller's permissions, and omits names that the caller cannot list.
- A6. A restore needs read access by both earlier and present permissions, and write access or ownership at the destination; only an owner restores permissions or a setuid file.
- A7. A world-readable key or credentials file is refused; a bundle has only its host's files, never `ca.key`.
- A8. Revocation closes open connections; renewal keeps the role and restrictions; `cert list` shows expiry and state.
- A9. A changed certificate, revocation list or configuration loads within about 1 s; an invalid one is logged and the previous kept.
- A10. Mounts serve chunks only to their own site, send an ID only to an identity that has requested it, and check blocks against the volume's SHA-256; `--no-fanout` opens no port.
- A11. Each administrative action is appended to `audit.log` with time, certificate, request and outcome.

## Status and monitoring

- M1. `status` asks every node and lists problems; it exits with 1 if none answers or, with `--check`, on any problem.
- M2. `ready` means that a site serves and can save; `cut off`, `short of volumes` and `in offline mode` are reported; a figure with no answer is `unknown` or `null`, not 0.
- M3. It reports lag, unprotected and unaligned files, and each connected machine with a failed save; an older survey is shown with its time.
- M4. The status page changes nothing and listens on loopback; during a partition it shows each side's answer.
- M5. The canary measures publish latency between every pair of sites every 5 s.
- M6. Each process serves `/metrics`, with certificate expiry, and pprof to loopback only; `durability: site` bytes raise no alert.
- M7. Every inline save and rename is timed by stage; traces cover 1% of publishes and every span over 500 ms; a slow collector delays nothing.

## Samba and packaging

- K1. Windows and macOS work through a Samba gateway; clients cache no content, and flushes and byte-range locks apply across sites.
- K2. `make dist` gives a static binary, Debian packages and RPMs; installing creates the user `shotfs` and starts or restarts nothing.
- K3. After the deployment steps, `shotfs status` ends with `No problems.`
- K4. An fstab entry mounts it, and the helper restarts a crashed mount after a second; a new root has mode 1777.
- K5. `shotfs demo` starts three sites, delivers, re-renders and verifies a shot, and cleans up.
- K6. `dev up` needs no root and returns once ready; `dev down` keeps the data; clusters can run side by side.

## Where the manual promises less than the requirements

"Opt-in" marks a limit that default settings do not reach. `git show f99868f2:journal/promise-list.md` has the earlier list, with the IDs that are missing here.

- N2. Only the last close saves: the close of a copied descriptor succeeds with nothing durable. Narrows B10.
- N3. Of concurrent writers without range locks the last close wins whole, even for different ranges. Narrows B10, G15.
- N4. `mkdir`, `unlink`, `symlink` and attribute changes can be lost with their site without a directory `fsync`. Narrows B10, B12.
- N6. Opt-in: saves under `durability: site` or in offline mode are lost with the site. Narrows B10, B11.
- N14. "Current" is by the site's own namespace: a cut-off site serves a frame that was re-rendered elsewhere, with no time limit. Narrows B4, B15.
- N15. Frames rendered at another site, or announced outside the file system, need `sync` before a publish; `sync` succeeds if the one unreachable site owns only ancestors. Narrows B4, G10, C1.
- N18. An operation may take effect after its error, and failed saves commit by themselves later. Narrows B15.
- N19. An open descriptor keeps the old frame, and `tail -f` and inotify miss other mounts' changes. Narrows B13.
- N25. A live file has versions while it is open. Without `O_APPEND`, one can end inside a `write` call. Narrows G11.
- N27. A cut-off site cannot save even in its own directories, unless it reaches the bucket as one of two sites, or an operator gives up B10. Narrows B14.
- N28. A returning site first catches up, for an unbounded time. Meanwhile its changes can fail, and the 5 s do not apply. Narrows B13, G16.
- N38. During a cut, nothing from before its 45th second is freed, and nothing at all in a cluster of two sites. Narrows B20.
- N57. A version that was saved and deleted during an exclusion makes its file give EIO while the returning site replays it. Narrows B14.
- N58. Opt-in: an archived file is unavailable with the bucket, and lost with it. Narrows B10, B11, G1.
- N59. Opt-in: in a staged tree, `close` and `fsync` save nothing. Narrows B10.
- N60. Opt-in: a directory that was opened under a seal keeps its listing after the unseal while its mount is paused. Narrows B12.
- N61. The requirements name `cache_only` sites, which the manual does not offer.
