# Promises at 1c2dda9

This is a model-written list of what the project's requirements and the manual (README.md, CHANGELOG.md, docs/, client/, examples/) promise a user or an operator. The manual at that commit is the exact wording; each source is given as [file: heading], and the last section has the limits.

## The requirements

- B1. A file created at any site appears at every other site under the same path. [requirements: opening]
- B2. Its bytes are pulled on first read or pushed ahead by declarative rules, such as path patterns. [requirements: opening]
- B3. A published manifest shows up on the owning site's timeline within 5 s. [requirements: opening]
- B4. No name appears before its bytes can be read, and no old frame is served after a re-render. [requirements: opening]
- B5. The system serves six sites 80 to 250 ms apart, 2,400 artists, 18,000 render nodes, 4 PB, 300 million files and 40,000 frames a minute. [requirements: opening]
- B6. Each site has a replica of the whole namespace; each file has versioned instances on site volumes or in a shared object store. [requirements: opening]
- B7. With 30,000 files a minute created in one directory, replication to five sites keeps up and manifests still arrive within 5 s. [requirements: Failures at scale]
- B8. When 3,000 nodes at a remote site open one 20 GB texture set at once, each file crosses the WAN once. [requirements: Failures at scale]
- B9. While objectives over millions of paths are re-evaluated and files are overwritten, no stale instance is served as current. [requirements: Failures at scale]
- B10. A write is saved once close or fsync returns, and then survives any crash of any single machine or site. [requirements: Promises]
- B11. A path is visible at a site only once its content at that version is retrievable. [requirements: Promises]
- B12. At any site a file's version never goes backwards; an open returns the version that the site's namespace shows, or a newer one. [requirements: Promises]
- B13. Changes from a connected site appear everywhere within 5 s at normal load. [requirements: Promises]
- B14. A cut-off site keeps serving its own files and its local up-to-date instances. [requirements: Promises]
- B15. Fetches and namespace changes that need an unreachable site fail with an error, and never return stale or partial data. [requirements: Promises]
- B16. The system itself is written in Go. [requirements: last paragraph]

## Core guarantees

- G1. The promises hold while one location is lost or cut off and each other site has lost one node. Beyond that, calls may fail or wait but give no wrong answer. [docs/guarantees.md: opening]
- G2. After fsync, a file's last close or a rename succeeds, the change survives the loss of any one machine or site. [docs/guarantees.md: Promises, P1]
- G3. A version is visible only once all its bytes can be read, even if the writer's site dies that instant. [docs/guarantees.md: Promises, P2]
- G4. Once a client of a site has seen a version, no client of that site opens an older one; open returns what stat showed, or newer. [docs/guarantees.md: Promises, P3]
- G5. A change is visible within 5 s at every site that has a quorum and is connected, directly or through others. [docs/guarantees.md: Promises, P4]
- G6. A cut-off site serves every file whose current version it holds, also after a restart. [docs/guarantees.md: Promises, P5; docs/operations.md: Keep a cut-off site rendering]
- G7. A call that needs an unreachable site never gives ENOENT, an older version, zeros or a short read. [docs/guarantees.md: Promises, P5]
- G8. It fails within 10 s; close, fsync and calls whose own site is down fail within `save_timeout` (30 s). A local election adds up to 4 s. [docs/guarantees.md: Promises, P5]
- G9. Those times count from the start of the outage; later calls fail at once with EIO, and the mount's log names the cause. [docs/operations.md: Outages]
- G10. Whoever sees a manifest sees everything that its publisher's site had seen, or newer. [docs/guarantees.md: Promises, P6]
- G11. Other clients see whole versions only, and a read descriptor keeps its content, size and mtime until it takes a lock. [docs/guarantees.md: Promises, P7; docs/filesystem.md: Content]
- G12. All sites converge with no conflict copies; `O_EXCL`, `mkdir` and `rename` are atomic across sites; a contended name waits at most 4 s for a distant save. [docs/guarantees.md: Promises, P8]
- G13. An operation that returned an error took effect wholly or not at all, and a failed save never replaces a later one. [docs/guarantees.md: Promises, All or nothing]
- G14. Each saved `O_APPEND` write is in the file exactly once. [docs/guarantees.md: Promises, Appends]
- G15. Read-modify-write under a lock is linearizable across sites. [docs/guarantees.md: Promises, Locks]
- G16. Losing a node causes no error, nor does losing a link or the bucket while another site is reachable. Losing a site fails only changes to what it owns. [docs/guarantees.md: Promises, Available]
- G17. Under the history checker's faults, no call but a write or close takes 30 s, and every operation returns within 80 s; a violation gives exit code 1. [docs/guarantees.md: The history checker]
- G18. Neither lookups nor consensus cross the WAN, and a mount talks only to its own site. [docs/architecture.md: opening, Processes]
- G19. A client or directory with few changes in progress is admitted at once, ahead of bulk writers; a file of up to 64 KiB arrives with its name. [docs/architecture.md: Content, Ordering]
- G20. No save commits twice, whatever the retries or leases. [docs/architecture.md: Saving a file]
- G21. A chunk is deleted only once every site has applied its release and no lease pins it; never by age alone. [docs/architecture.md: Deleting]
- G22. Ownership never moves by timeout; a borrowed object accepts changes and returns within 10 s. [docs/guarantees.md: Rules behind the promises]
- G23. No promise depends on a clock. [docs/operations.md: Links, sites and the bucket]

## Mount and POSIX behaviour

- F1. The mount runs on Linux 5.10 or later; root's mount serves all users, another user's only that user. [docs/filesystem.md: Mounting, Kernels]
- F2. Last close, `fsync`, `msync(MS_SYNC)`, `rename`, `link` and release of an exclusive lock have saved the file durably when they return. [docs/filesystem.md: What saves a file]
- F3. Other mounts see writes, truncation and a new name only after the save; the writer's mount sees them at once. [docs/filesystem.md: Content]
- F4. Closing a `dup` or `fork` copy does not save while the closer, its parent, the opener or a writer still has a descriptor of that open. [docs/filesystem.md: What saves a file]
- F5. A close by an open or process that wrote nothing (`9>>f`, `flock f true`) does not save another's unfinished overwrite, nor undo a later save. [docs/filesystem.md: What saves a file]
- F6. If a signal kills a writer, the previous version stays, and later closes of opens that shared its bytes fail with EIO; `O_APPEND` and live files are saved. [docs/filesystem.md: What saves a file]
- F7. Stores to a shared mapping after close are saved in the background after `munmap`. [docs/filesystem.md: What saves a file]
- F8. A process killed while it waits for the mount ends within about 1 s; signals never interrupt a save. [docs/filesystem.md: What saves a file]
- F9. During a save the file can be read and written; a write waits only behind `fsync` or 64 MiB of pending writes. [docs/filesystem.md: What saves a file]
- F10. A process that the mount cannot inspect may read; its write opens fail with EACCES and the log names the cause. [docs/filesystem.md: Mounting]
- F11. The cache stays within `--cache-size` (10 GiB), leaves 5% of the disk free (at most 1 GiB), and survives a restart. [docs/filesystem.md: Mounting]
- F12. On SIGTERM the mount finishes saves in progress and unmounts even if busy; a file still open is not saved, and its writer gets an error. [docs/filesystem.md: Mounting]
- F13. After a crash the mount point gives ENOTCONN until it is replaced, atomically for root. [docs/filesystem.md: Mounting]
- F14. A killed mount leaves no partial frame: unsaved files keep their previous version, their chunks are deleted, and its locks end after 30 s. [docs/operations.md: Nodes and disks; docs/farm.md: In an outage]
- F15. Open `*.log` and `*.rqlog` files are saved every 2 s with up to 100 per site, 20 s with 1,000 and 60 s with 3,000 or more; writes continue in an outage. [docs/filesystem.md: Logs]
- F16. A delegated lookup is current; a paused or dead holder delays a change once, by at most 0.26 s. [docs/filesystem.md: Lookups]
- F17. The mount reads ahead along sequences; for small files, bytes fetched and not read stay under twice the bytes read plus 2 MiB. [docs/filesystem.md: Reading ahead]
- F18. Permissions with all groups, setgid and sticky directories, ACLs, xattrs, hard links, sparse files, `mmap`, nanosecond times, `RENAME_NOREPLACE` and `RENAME_EXCHANGE` work as usual. [docs/filesystem.md: Differences from POSIX]
- F19. `flock`, `fcntl` and OFD locks work across sites, and taking one moves the descriptor to the current content. [docs/filesystem.md: Differences from POSIX, Locks]
- F20. A save that changed only bytes under its exclusive range locks is merged, so mounts can write disjoint ranges. [docs/filesystem.md: Locks]
- F21. A mount that cannot renew its lease for 30 s loses its locks, and their holders cannot save. [docs/filesystem.md: Locks]
- F22. After a write error nothing is saved. A partial change to a file deleted elsewhere fails; an overwrite or append recreates it. [docs/filesystem.md: Content]
- F23. `fsync` of a directory waits until its `mkdir`, `unlink`, `symlink` and attribute changes are replicated, and fails once with EIO if a restore may have lost one. [docs/filesystem.md: Names and attributes]
- F24. Inode numbers never change, except when two creates race without `O_EXCL`; a read-only mount gives EROFS; mounts are `nosuid` and `nodev`. [docs/filesystem.md: Names and attributes]
- F25. File `rename`, `link`, `unlink`, `mkdir`, `symlink` and `O_EXCL` run in parallel and do not block lookups, creates or listings. [docs/filesystem.md: The directory lock]
- F26. Limits, each with its errno: 1 TiB a file, 255-byte names, 4,095-byte link targets, 65,000 links, depth 1,024, xattrs of 64 KiB a value and 256 KiB a file; none on directory entries. [docs/filesystem.md: Limits]

## Failed saves

- E1. A failed close or fsync returns EIO or ENOSPC, and the mount keeps the bytes across restarts. [docs/failed-saves.md: opening; docs/filesystem.md: What saves a file]
- E2. A rename of that file fails until it is saved. [docs/failed-saves.md: opening]
- E3. `errors` lists failed saves in close order, retries or discards them, and exits with 1 while any remains. [docs/failed-saves.md: opening]
- E4. A user sees only their own; only root and the mount's user see all and can read the kept file. [docs/failed-saves.md: opening]
- E5. Once the sites are reachable the mount retries oldest first and stops at the first that needs a person, so no manifest precedes its frames. [docs/failed-saves.md: Retries]
- E6. A retry conflicts if the file was overwritten, deleted, renamed, created or locked by another; an append goes after the newer version. [docs/failed-saves.md: Retries]
- E7. Failed saves of one file commit in order. [docs/failed-saves.md: Retries]
- E8. A `rejected` save commits only by a retry; an `unknown` one is checked at the owner first. Outcomes are kept until acknowledged, or for 30 days. [docs/failed-saves.md: Outcomes]
- E9. Killed writers' bytes are listed as `retry: never` and hold back no retry; the latest 100 are kept, up to 1 GiB. [docs/failed-saves.md: Killed writers]

## Placement, residency, versions and restore

- R1. Without a policy a file stays at its writer's site and one other location; other sites fetch it on first read. [docs/placement.md: opening]
- R2. `place_on` gives each named location an instance of each current version, in `priority` order. [docs/placement.md: Rules]
- R3. Matching rules combine by union (`place_on`), intersection (residency) or last rule (all other keys); a hard-linked file matches by any name. [docs/placement.md: Rules]
- R4. A version is always in two failure domains unless `durability: site`; a surplus copy is dropped only after two other locations confirm theirs. [docs/placement.md: Rules]
- R5. A rename or link out of `durability: site` first adds the off-site copy. [docs/placement.md: Rules]
- R6. Versions and deleted files are retained for `keep_versions` (24 h); inline files move to volumes after `keep_inline` (6 h); an `owner` rule overrides `shotfs owner`. [docs/placement.md: Rules]
- R7. An age takes effect late by at most a sixteenth of the wait plus 2 s, and at most 35 minutes. [docs/placement.md: Rules]
- R8. An invalid policy, including residency with fewer than two locations, is refused with line and cause, and the active one stays. `policy check` needs no cluster. [docs/placement.md: Rules, A policy for a show]
- R9. A policy may have 1 MiB and 20,000 globs; a site 4,096 pins of up to 90 days. [docs/placement.md: Rules]
- R10. An excluded location holds no byte of a confined file; reads and saves there give EACCES; relays pass only through allowed sites and store nothing. [docs/placement.md: Rules, Residency; docs/storage.md: Reading]
- R11. A rename or link that could change a file's allowed locations fails with EXDEV. [docs/placement.md: Residency]
- R12. A later residency rule removes current, retained and deleted versions from volumes, caches and meta nodes; only then does status say `enforced` and `wait` return. [docs/placement.md: Residency]
- R13. `policy plan` lists changed rules, files and bytes per location, and rules that match nothing; `policy show` prints the policy as written; `where` explains each instance. [docs/placement.md: Commands]
- R14. `wait` returns once no copy must be added or dropped and owner rules are met; on timeout it exits with 1 and says why. [docs/placement.md: Commands]
- R15. `prefetch` fills a site's cache or fails if the tree does not fit; a pin keeps it cached and fetches new versions; after `--pin 0` it is evictable within 30 minutes. [docs/placement.md: Commands]
- R16. `fsck` checksums every instance, schedules repairs and exits with 1 on a problem; `du` gives current, retained and unprotected bytes. [docs/placement.md: Commands]
- R17. `versions` lists every retained file, version and link that a path has held, even if the path is gone. [docs/placement.md: Versions and restore]
- R18. `restore --at` returns names, content, links, mode, owner, group and ACLs to that time, atomically per file, and can itself be undone. [docs/placement.md: Versions and restore]
- R19. It is refused with nothing changed if PATH did not exist, something expired, or `sync` fails; `--dry-run` makes every check. [docs/placement.md: Versions and restore]
- R20. `restore FILE` undoes the last overwrite, replacement or deletion; `restore DIRECTORY` brings back deleted entries and removes nothing. [docs/placement.md: Versions and restore]
- R21. Files get another instance after a location is unreachable for 10 minutes, and at once after a retirement; a site refetches chunks that it lost. [docs/placement.md: Failures and capacity]
- R22. An unreadable file delays no other; placement resumes after a leader change, and stops at 2% free (at most 64 GiB) to leave space for saves. [docs/placement.md: Failures and capacity]

## Pipeline commands and Go client

- C1. `sync PATH` returns once this site shows everything saved under PATH anywhere; it exits with 1 for an unreachable owner, a catch-up over 9 s or a missing path. [docs/farm.md: Wrap each task]
- C2. `exec` names each file that the command or a descendant failed to read or save (up to 1,000), and exits with 1, or with the command's nonzero code. [docs/farm.md: Wrap each task]
- C3. `verify` syncs, reads every file from the volumes, and exits with 1 for corrupt, unreadable, missing or empty frames or a missing pass. [docs/farm.md: Wrap each task]
- C4. The task wrapper exits with 0 only if every input was read and every frame is saved, complete and intact. [examples/farm-task.sh; docs/farm.md: Wrap each task]
- C5. Every save is atomic, so a manifest needs no temporary name; in place it takes one WAN round trip. [docs/pipeline.md: Publishing a shot]
- C6. `shotfs cp` and `rm` return once the result survives a site's loss; each file is atomic, and a failed entry gives exit code 1. [docs/pipeline.md: Copying and removing trees]
- C7. `cp` keeps holes, mtimes, `user.*` xattrs and symbolic links, and merges directories; `rm` follows no link, and `restore --at` undoes it. [docs/pipeline.md: Copying and removing trees]
- C8. A copy within a mount is cloned where the source lies, without sending its bytes over the WAN, and is then independent of the source. [docs/pipeline.md: Copying and removing trees]
- C9. `watch` gives changes in causal order, each once readable at the site, with no gap after a node failure or a resumed cursor. [docs/pipeline.md: Following changes; client/watch.go: Watch]
- C10. Cursors last 10 minutes; an expired one, or 10 s without a meta node, gives exit code 1. [docs/pipeline.md: Following changes; docs/replication.md: Timeouts and limits]
- C11. `import` and `export` keep owners, modes, nanosecond times, hard and symbolic links, holes, xattrs and ACLs; each exported file is one whole version. [docs/pipeline.md: Importing and exporting]
- C12. They resume after any interruption, never delete a file that the source lacks, and report an uncopied file with exit code 1. [docs/pipeline.md: Importing and exporting]
- C13. The Go client gives a mount's guarantees; `Client` and `File` are safe for concurrent use. [docs/pipeline.md: The Go client; client/client.go: Client]
- C14. Its errors match io/fs and syscall errors; unreachable data gives EIO, never `fs.ErrNotExist`. [client/client.go: package]
- C15. A `File` reads its opened version plus its own writes, which nobody sees until `Sync` or `Close`; `Abort` discards them. [client/file.go: File, Abort]
- C16. `File.Sync`, `File.Close`, `Rename`, `Copy` and `RemoveAll` are durable once they return nil. [client/file.go, client/names.go, client/tree.go]
- C17. `ReadFile` and `WriteFile` deal in whole versions; `Publish` is causal; `Version` rises with each save; `ReadDir` is ordered by name. [client/file.go, client/info.go]
- C18. A client's memory budgets are 256 MiB of cache, 256 MiB of writes, 64 MiB during a commit and 128 MiB of uploads. [docs/pipeline.md: The Go client]
- C19. The timeline example loses no manifest across a crash or an expired cursor. [examples/timeline/main.go: followManifests]

## Storage, stripes and bucket

- S1. Every read is checksummed, in 64 KiB blocks, by the volume and again by the client. [docs/storage.md: opening]
- S2. A read or the scrub that finds corruption uses the other copies and replaces the bad one. [docs/storage.md: Failures and maintenance]
- S3. Sites of 2 to 5 machines keep two copies and survive one loss; larger ones stripe chunks of 256 KiB or more at 1.67 to 1.25 bytes per byte and survive two. [docs/storage.md: Stripes]
- S4. A save returns once all fragments but one are durable, or stores whole copies; a missing or corrupt fragment is reconstructed and verified. [docs/storage.md: Stripes]
- S5. Layout conversion resumes after a restart, and deletes an old copy only after reading back all new ones. [docs/storage.md: Stripes]
- S6. A save gives ENOSPC if the site lacks two machines with space or all other locations are full; caches shrink first and old versions stay intact. [docs/storage.md: Saving; docs/operations.md: Nodes and disks]
- S7. A site fetches each requested block over the WAN once, for all readers and pre-sync; losing a volume does not repeat a hot chunk's transfer. [docs/storage.md: Reading, Hot chunks]
- S8. Links are shared 64:16:4:1:0.5 by reads and saves, three pre-sync priorities and repair; a read promotes a queued pre-sync; chunks use 92% of `bandwidth`. [docs/storage.md: Reading; docs/deployment.md: Configuration reference]
- S9. A volume admits at most 5.75 times its link memory plus 512 MiB and its repairs; a mount keeps at most 32 MiB of read-ahead in memory. [docs/storage.md: Windows and memory]
- S10. A stopped, wrong, paused or slow peer mount delays a read by one failed call or 1 to 5 s (times up to four) before a volume serves it. [docs/storage.md: Hot chunks]
- S11. Requests bypass a volume that is silent for 0.75 to 1.5 s; with every source silent for 7 to 8 s, reads give EIO. [docs/storage.md: Failures and maintenance]
- S12. Copies of a volume that is silent for `repair_delay`, removed or emptied are restored; a returning volume's copies are checked before they count. [docs/storage.md: Failures and maintenance]
- S13. A dead writer's uncommitted chunks are deleted once every site knows that its lease ended. [docs/storage.md: Failures and maintenance]
- S14. A namespace that is empty, foreign or behind the stamps neither serves nor deletes until it has recovered. [docs/storage.md: Stamps]
- S15. A bucket object counts only if it can be read; the audit replaces missing ones within `audit_interval` (7 days). [docs/bucket.md: Errors; docs/operations.md: Links, sites and the bucket]
- S16. A failing bucket gets at most 5 attempts, saves and reads use other locations, and `status` gives the error code. [docs/bucket.md: Errors]
- S17. A deletion in a versioned bucket removes every version; running volumes pick up new credentials. [docs/bucket.md: Requirements]
- S18. With one site, close, fsync and rename return only once the bucket has the record; a checkpoint is written at least every 20 hours. [docs/bucket.md: One site and a bucket]

## Operations: drain, remove, retire, add, offline mode, backup, restore, rebuild

- O1. A node with an empty or old disk catches up before it votes or its copies count. [docs/operations.md: Nodes and disks]
- O2. Below 512 MiB free a meta node gives up leadership and later resumes without a restart; with all full, changes give ENOSPC and reads continue. [docs/operations.md: Nodes and disks]
- O3. `node drain` moves a node's chunks or vote, waits until done and can be cancelled; `node remove --force` starts repair at once. [docs/storage.md: Failures and maintenance; docs/operations.md: Nodes and disks]
- O4. Drain and remove refuse to leave under two machines in a role, too few for a stripe, or too little space for a narrower layout. [docs/storage.md: Failures and maintenance]
- O5. An added volume receives its share of the chunks. [docs/storage.md: Failures and maintenance]
- O6. `site add` waits until the site has the namespace; the transfer resumes after an interruption of up to 9 minutes. [docs/replication.md: Commands, Timeouts and limits]
- O7. `owner` hands a tree, with its hard-linked files, to a site, and can be repeated. [docs/replication.md: Commands]
- O8. `site retire` fences the site for good, keeps the longest prefix of its stream and gives its directories to the heir; a reachable site needs `--force`. [docs/operations.md: Retire a site; docs/replication.md: Commands]
- O9. After a power loss a site restarts with 3 of 3 or 4 of 5 voters and no other site; its saved files stay readable elsewhere. [docs/operations.md: Links, sites and the bucket]
- O10. `site offline` is refused while the site reaches another; otherwise saves and renames in its own directories succeed on two machines. Restarts and elections keep the mode. [docs/operations.md: Keep a cut-off site rendering]
- O11. Afterwards others see its changes in order, each once it has a second copy; the mode ends by itself, and `status` shows the backlog and what stops it. [docs/operations.md: Keep a cut-off site rendering]
- O12. A forced recovery loses no successful close or rename, except under `durability: site`. [docs/operations.md: Force a recovery]
- O13. No single loss needs a backup. [docs/operations.md: Backup and restore]
- O14. A site on restored, old or empty meta disks serves nothing until it has recovered from every peer, and returns to the present; its volumes refill. [docs/operations.md: Restore a site; docs/replication.md: How it works]
- O15. `site rebuild` restores the only site from the bucket and can be repeated; old machines fail their next save, and idle ones stop within 10 s. [docs/bucket.md: Rebuild the site]
- O16. With a transit site, a site whose long links are down keeps saving in its own directories, with every promise. [docs/deployment.md: Transit sites]
- O17. A leader hands over if its log writes take over 20 ms and five times another voter's. [docs/operations.md: Overload and slow disks]

## Upgrade and formats

- U1. A 0.1.0 cluster upgrades one node at a time, in any order, under load; its stores open unchanged and its mounts keep working. [CHANGELOG.md: Unreleased; docs/deployment.md: Upgrades]
- U2. At cluster version 2 the namespace is byte for byte that of 0.1.0, and a server can return to the previous package. [docs/formats.md: The cluster version; docs/deployment.md: Upgrades]
- U3. The version rises only once every server supports it, within seconds, and never falls; until then `status` lists the remaining nodes. [docs/formats.md: The cluster version; docs/deployment.md: Upgrades]
- U4. An older server then refuses its store or is ignored; older clients are still served. [docs/formats.md: The cluster version]
- U5. Every stored and wire format has a version, and another version is refused or ignored as the table says; failed saves of format 1 are converted. [docs/formats.md: Formats]
- U6. An unknown configuration key or invalid value is refused with its line. [docs/deployment.md: Configuration reference]

## Access and security

- A1. Every connection uses mutual TLS 1.3, except HTTPS to the bucket. [docs/deployment.md: Certificates; docs/architecture.md: Processes]
- A2. Servers enforce a certificate's role, site, subtree and read-only flag; only `admin` changes rules, sites and nodes. [docs/deployment.md: Certificates]
- A3. A subtree certificate gets only rules that can match there, and no history from before a file entered it; a read-only one cannot set or end a pin. [docs/deployment.md: Certificates; docs/placement.md: Versions and restore]
- A4. With `--root-squash` the mount treats root as 65534, and the Go client refuses the certificate. [docs/deployment.md: Certificates]
- A5. Users need no key: the mount serves the daily commands, up to 256 at once, under the caller's permissions, and omits names that the caller cannot list. [docs/deployment.md: 4. Mount]
- A6. A restore needs read access by both earlier and present permissions, and write access or ownership at the destination; only an owner restores permissions or a setuid file. [docs/placement.md: Versions and restore]
- A7. A world-readable key or credentials file is refused; a bundle has only its host's files, never `ca.key`. [docs/deployment.md: Certificates, 2. Create the cluster's files]
- A8. Revocation closes open connections; renewal keeps the role and restrictions; `cert list` shows expiry and state. [docs/deployment.md: Certificates]
- A9. A changed certificate, revocation list or configuration loads within about 1 s; an invalid one is logged and the previous kept. [docs/deployment.md: Certificates]
- A10. Mounts serve chunks only to their own site, send an ID only to an identity that has requested it, and check blocks against the volume's SHA-256; `--no-fanout` opens no port. [docs/storage.md: Hot chunks]
- A11. Each administrative action is appended to `audit.log` with time, certificate, request and outcome. [docs/monitoring.md: Logs]

## Status and monitoring

- M1. `status` asks every node and lists problems; it exits with 1 if none answers or, with `--check`, on any problem. [docs/monitoring.md: Status]
- M2. `ready` means that a site serves and can save; `cut off`, `short of volumes` and `in offline mode` are reported; a figure with no answer is `unknown` or `null`, not 0. [docs/monitoring.md: Status]
- M3. It reports lag, unprotected and unaligned files, and each connected machine with a failed save; an older survey is shown with its time. [docs/monitoring.md: Status]
- M4. The status page changes nothing and listens on loopback; during a partition it shows each side's answer. [docs/monitoring.md: Status page]
- M5. The canary measures publish latency between every pair of sites every 5 s. [docs/monitoring.md: Canary]
- M6. Each process serves `/metrics`, with certificate expiry, and pprof to loopback only; `durability: site` bytes raise no alert. [docs/monitoring.md: Metrics]
- M7. Every inline save and rename is timed by stage; traces cover 1% of publishes and every span over 500 ms; a slow collector delays nothing. [docs/monitoring.md: Tracing a publish]

## Samba and packaging

- K1. Windows and macOS work through a Samba gateway; clients cache no content, and flushes and byte-range locks apply across sites. [docs/samba.md: opening, Limits; examples/smb.conf]
- K2. `make dist` gives a static binary, Debian packages and RPMs; installing creates the user `shotfs` and starts or restarts nothing. [docs/deployment.md: 1. Install the package, Upgrades]
- K3. After the deployment steps, `shotfs status` ends with `No problems.` [docs/deployment.md: 3. Start the nodes]
- K4. An fstab entry mounts it, and the helper restarts a crashed mount after a second; a new root has mode 1777. [docs/deployment.md: 4. Mount]
- K5. `shotfs demo` starts three sites, delivers, re-renders and verifies a shot, and cleans up. [README.md: Try it]
- K6. `dev up` needs no root and returns once ready; `dev down` keeps the data; clusters can run side by side. [docs/dev-cluster.md: opening]

## Where the manual promises less than the requirements

"Opt-in" marks a limit that default settings do not reach.

### Lost data

- N1. On Linux 6.1, and probably 5.10, updates under `fcntl` locks can be lost without `fsync`, and `rename` or `link` of an open file can miss pages. Narrows B10, G2, G15, F1, F2. [docs/guarantees.md: Known defects; docs/filesystem.md: Kernels]
- N2. Only the last close saves: a close of a copied descriptor succeeds with nothing durable. Narrows B10. [docs/filesystem.md: What saves a file]
- N3. Of concurrent writers the last close wins whole, even for different ranges; a save with any unlocked byte replaces others' locked ranges; an `O_TRUNC` save cancels earlier opens' writes. Narrows B10, G15. [docs/filesystem.md: Content, Locks]
- N4. `mkdir`, `unlink`, `symlink` and attribute changes can be lost with their site without a directory `fsync`. Narrows B10, B12. [docs/filesystem.md: Names and attributes]
- N5. Saves of about a second can succeed after the bucket starts refusing reads; corrupt objects are found only by `fsck` or a read, missing ones within 7 days. Narrows B10, B11. [docs/bucket.md: Errors; docs/storage.md: Failures and maintenance]
- N6. Opt-in: saves under `durability: site` or offline mode are lost with the site, and their names can dangle; losing a site and its transit site loses recent saves. Narrows B10, B11. [docs/guarantees.md: Promises; docs/operations.md: Keep a cut-off site rendering; docs/deployment.md: Transit sites]
- N7. One site without a bucket acknowledges on local commit; a site of one machine keeps one copy; a rebuild loses files excluded from the bucket. Narrows B10. [docs/replication.md: Timeouts and limits; docs/deployment.md: Configuration reference; docs/bucket.md: Rebuild the site]
- N8. Repair starts after 10 minutes, and up to 11 machines a second loss is not repaired without an operator. Narrows R4, S12. [docs/storage.md: Stripes, Failures and maintenance]
- N9. A killed writer's bytes are not saved, and kept only up to 100 files and 1 GiB; a stopped mount loses up to 60 s of a live file; mapped stores after close have no durable point. Narrows F6, F7, F15. [docs/failed-saves.md: Killed writers; docs/filesystem.md: Logs, What saves a file]
- N10. A failed save's bytes may not be kept, as by default in the Go client; an `unknown` save cannot be retried after 30 days. Narrows E1, C13. [docs/failed-saves.md: Retries, Outcomes; docs/pipeline.md: The Go client]
- N11. A leader whose clock is ahead expires versions early; `restore --at` removes newer files, is not atomic for a tree, and gives appended files only the nearest version. Narrows R6, R18. [docs/operations.md: Links, sites and the bucket; docs/placement.md: Versions and restore]
- N12. Shared mappings and SQLite's WAL mode, like Samba's share modes, work within one mount only. Narrows F18, G15. [docs/filesystem.md: Locks; docs/samba.md: Limits]

### Wrong or stale answers

- N13. A site restored without `--restored` that reaches no peer or newer stamp in 3 s serves its old state and later discards what it committed; a peer may have to be retired. Any restored site forgets unacknowledged changes that it had shown. Narrows B12, B15, O14. [docs/replication.md: Timeouts and limits; docs/guarantees.md: Promises, P3]
- N14. "Current" is by the site's own namespace: a cut-off site, or one with full meta disks, serves a frame that was re-rendered elsewhere, with no error or time limit. Narrows B4, B14, B15. [docs/guarantees.md: Promises, P5; docs/operations.md: Nodes and disks]
- N15. Frames rendered at another site, or announced outside the file system, need `sync` before a publish; `sync` succeeds if the one unreachable site owns only ancestors. Narrows B4, G10, C1. [docs/guarantees.md: Promises, P6; docs/replication.md: Commands]
- N16. After a stall, `chdir`, `stat` and `O_PATH` of a directory can be stale for 0.25 s. Narrows B12. [docs/filesystem.md: Names and attributes]
- N17. Delegations need clock rates within 4% and a clock that shows a pause; the history checker injects neither clock skew nor loss of unsynced writes. Narrows B10, B12, G10. [docs/filesystem.md: Lookups; docs/guarantees.md: The history checker]
- N18. An operation may take effect after its error, and failed saves commit by themselves later. `--retry` passes conflicts, so a manifest can then precede its frames. Narrows B4, B15, E5. [docs/guarantees.md: Promises; docs/failed-saves.md: Retries]
- N19. An open descriptor keeps the old frame; `tail -f`, inotify, Explorer and Finder miss other mounts' changes; `watch` can repeat events. Narrows B13. [docs/filesystem.md: Content, Names and attributes; docs/samba.md: Limits; docs/pipeline.md: Following changes]
- N20. `import` and `export` skip files by attributes without comparing content, and an export is not a snapshot. Narrows C11, C12. [docs/pipeline.md: Importing and exporting]
- N21. Totals in `status` can be many hours old, and it omits killed writers and disconnected mounts' failed saves. Narrows M3. [docs/scaling.md: Namespace; docs/monitoring.md: Status; docs/failed-saves.md: Killed writers]

### Partial files

- N22. If a Samba workstation disconnects while writing, the partial file is saved; `exec` does not cover SMB clients. Narrows B4, G11, C5. [docs/samba.md: Limits]
- N23. On Linux 6.1 concurrent closes can show an empty file to another mount; on 5.10 and 6.1 `execve` can save early. Narrows B4, G11. [docs/guarantees.md: Known defects; docs/filesystem.md: Kernels]
- N24. A close saves early if the process becomes uninspectable, `/proc` takes 2 s or the file has over 16 write opens, and may with idle holders or over 128 descriptors. Narrows G11, F4. [docs/filesystem.md: What saves a file]
- N25. `{ echo header; job & } > f` saves the header first; a killed process that only stored to an inherited mapping is not recognized; logs and appends are saved incomplete. Narrows G11, F6. [docs/guarantees.md: Promises, P7; docs/filesystem.md: What saves a file]
- N26. Opt-in: with `--allow-uninspected-writers` other mounts can see partial files. Narrows G11. [docs/filesystem.md: Mounting]

### Delays, hangs and errors

- N27. A cut-off site cannot save or rename even in its own directories, unless an operator gives up B10 with offline mode or `durability: site`. Narrows B14. [docs/operations.md: Keep a cut-off site rendering]
- N28. The 5 s bound is exceeded with a stalled meta disk, without spare CPU (p99 of 18 s) and in a catch-up; one starved leader keeps its role and delays every site. Narrows B3, B7, B13. [docs/guarantees.md: Promises, P4; README.md: Figures; docs/scaling.md: Clients and machines]
- N29. With one volume dead at peak, publish p99 was 3.4 to 10 s; pre-sync on a slow disk also costs seconds. Narrows B3, G5. [docs/scaling.md: Stripes and whole copies; docs/performance.md: Other loads]
- N30. A save has no time limit while its link's queue moves, and signals do not interrupt it; a killed process can stay blocked on a lock, room to write or a rename. Narrows G8, F8. [docs/filesystem.md: What saves a file]
- N31. Lock waiters have no order and no EDEADLK, so a deadlock hangs; a dead mount's locks last 30 s from the latest leader change. Narrows F19. [docs/filesystem.md: Locks; docs/guarantees.md: Promises]
- N32. Directory renames, `rmdir`, NFS, io_uring and 32-bit calls block a directory's lookups for their WAN wait; `fsync` blocks other changes and closes of its file. Narrows B14, F25. [docs/filesystem.md: The directory lock; docs/guarantees.md: Promises, P5]
- N33. Any lock held by any process on the mount makes a failed save `manual`, and one such save stops all later automatic retries. Narrows E5. [docs/failed-saves.md: Retries]
- N34. A site cut off in a rename keeps other sites' borrowed files until it returns or is retired; calls keep failing through a catch-up, and for hours during an offline drain. Narrows B13, G16, G22. [docs/replication.md: Renames between owners; docs/operations.md: Outages, Keep a cut-off site rendering]
- N35. After a power loss a majority of voters is not enough (3 of 3, 4 of 5); recovery and retirement need every other site; a failed retirement still fences for good. Narrows B14, O8. [docs/operations.md: Links, sites and the bucket; docs/replication.md: Commands]
- N36. A healthy cluster can give ESTALE after a directory move or a lock, and EBUSY from `rmdir`; reads of a superseded version can fail after a lost lease. Narrows F18, G11. [docs/filesystem.md: Locks, Names and attributes, The directory lock; docs/guarantees.md: Promises, P7]
- N37. Opt-in: at a site excluded by residency, names are visible but unreadable, and a confined save fails without a second allowed location. Narrows B1, B11, G16. [docs/placement.md: Residency; docs/guarantees.md: Promises]

### Leaks of space or information

- N38. While any site is unreachable no site frees space, so a long cut ends in ENOSPC elsewhere. Object Lock or an unread stamp also blocks deletion; full volumes evict pins. Narrows G16, R15. [docs/architecture.md: Deleting; docs/bucket.md: Requirements; docs/storage.md: Stamps; docs/placement.md: Failures and capacity]
- N39. Residency leaves names and attributes visible, lets `mv` copy files out, does not overwrite freed blocks, and leaves bytes in stopped mounts and uncommitted uploads. Narrows R10, R12. [docs/placement.md: Residency]
- N40. A mount's key and the Go client bypass file permissions; root squash guards only against mistakes; a chunk ID is the right to read it; reissuing leaves the old certificate valid. Narrows A2, A4, F18. [docs/deployment.md: 4. Mount, Certificates; docs/storage.md: Hot chunks; docs/pipeline.md: The Go client]
- N41. Metrics and the status page, which reveals names, have no authentication; `du` totals include unreadable files. Narrows A1, A5. [docs/monitoring.md: Status page, Metrics; docs/deployment.md: 4. Mount]

### Scale and platforms not shown

- N42. Peak rate is shown only with frames of 100 to 250 KB, for seconds or minutes; 13 MB frames reached about 5,000 a minute. 300 million files ran on three sites without bytes; 4 PB is computed. Narrows B5, B7. [docs/scaling.md: Namespace, Frames of 13 MB on separate machines, Sizing for 4 PB]
- N43. Overload or a lost volume repeats up to 4.5% of WAN bytes; the 20 GB run read only 5.3 GB. Placement moves at most 5,120 files/s per site and owner. Narrows B8, B2. [docs/performance.md: Many readers of one file set; docs/scaling.md: Readers of one texture set; docs/placement.md: Rules]
- N44. Untested: Windows and macOS clients, the units under systemd, mounting at boot, and RHEL 8. Narrows K1, K3, K4. [docs/samba.md: opening; docs/deployment.md: 3. Start the nodes; docs/filesystem.md: Kernels]

### Contradictions

- N45. "No promise depends on a clock" (G23) [docs/operations.md: Links, sites and the bucket], but P3 and P6 assume bounded drift [docs/guarantees.md: Promises].
- N46. A site on old meta directories "neither serves nor deletes" (O14) [docs/operations.md: Links, sites and the bucket] and there is "no wrong answer" (G1) [docs/guarantees.md: opening], but it can serve its old state [docs/replication.md: Timeouts and limits].
- N47. "When close returns, the file survives" [README.md: opening], but only the last close does (G2) [docs/guarantees.md: Promises]. `File.Sync` and `Rename` (C16) state none of N6's exceptions [client/file.go, client/names.go].
- N48. A forced recovery loses successful closes only under `durability: site` (O12) [docs/operations.md: Force a recovery], but a restore also loses offline saves [docs/operations.md: Keep a cut-off site rendering].
- N49. Two locations are required and "every save goes to two" [docs/deployment.md: opening], but one site without a bucket is supported (G2, O13) [docs/replication.md: Timeouts and limits; docs/operations.md: Backup and restore].
- N50. Configuration loads without a restart (A9) [docs/deployment.md: Certificates], but the `bucket` section and link windows are read at start [docs/storage.md: opening, Windows and memory].
- N51. Any file of a killed process but a log keeps its previous version [docs/farm.md: Keep logs], but `O_APPEND` files are saved (F6) [docs/filesystem.md: What saves a file].
- N52. With the bucket down, tasks continue [docs/farm.md: In an outage], but with one site every save fails (G16) [docs/bucket.md: One site and a bucket].
- N53. A borrowed object "returns within 10 s" (G22) [docs/guarantees.md: Rules behind the promises], and another site's outage fails only changes to its directories [docs/farm.md: In an outage], but see N34 [docs/replication.md: Renames between owners].
- N54. A write waits "only" behind `fsync` or 64 MiB of pending writes (F9) [docs/filesystem.md: What saves a file], but it also waits past 256 MiB when links are full [docs/storage.md: Saving].
- N55. The README names two defects, on Linux 6.1 only [README.md: Limits], but 5.10 lacks the same writeback, and `rename` and `link` are affected too (F2) [docs/filesystem.md: Kernels].
- N56. `status` names "each machine" with a failed save [docs/farm.md: In an outage], but only connected mounts count (M3) [docs/monitoring.md: Status].
