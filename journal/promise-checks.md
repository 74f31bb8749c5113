# Independent promise checks

## Commit 3da274d

`shotfs bench faults` had passed 500 faults, but it checks P5 only at 80 s and did not notice when the wait for a second
site was removed. This check used a separate recorder and checker, written from the documented promises and sharing no
code with the product. Each scenario ran on its own three-site dev cluster, through kernel mounts, and compared every
byte read. The machine was busy (load average 270 to 480 on 32 cores), but a separate probe saw no scheduler or fsync
stall over 0.3 s, so stalls explain none of the times below.

| Promise | Method | Result |
| --- | --- | --- |
| P1, P2 | 16 kinds of writer (inline, chunked, empty, append, fsync, renames, remote owner) at a site with round trips of 800 ms or more. The site is cut off and killed within 0.1 s of one kind's return, once per kind. Both survivors are then read. | All 1,265 acknowledged changes present; no dangling name |
| P3, P4, P6, P7 | 12 readers on two mounts poll files that are quiet for 7 s; the leader had 50 to 103 keys delegated. Then overwrite, rename, create, directory and symlink swap, and a manifest across three sites, with a holder paused, the leader paused or killed, or both. 10 rounds with a local writer, 10 with a remote one. | 161,519 reads; none stale, torn or failed |
| P5, P8 | 26 concurrent calls at a cut-off site: in a new outage, a known one, and after a restart. Sites compared after healing. | Held files served. Other reads and namespace calls fail within 5 s, or 0.04 s once the outage is known; close within 29.9 s. Sites converge. Findings 2 to 4 |
| P7, available | Six mounts read 24 MiB while three are killed or paused, sometimes with a volume; 12 rounds. | 69 failed reads from peers; every surviving reader correct; those on untouched mounts within 2 s |
| Residency | Marked bytes searched for on every disk: with an owner at the excluded site, a rule added later, a dead link, and an allowed site cut off. | No marker at an excluded location. Finding 5 |

### Findings

1. **A read that overlaps a truncation on the same mount returns zeros, without any fault.** Truncating `aaaaaaaa` to
   4 bytes let a reader see `aaaa\0\0\0\0`. The saved version is correct. From the code: the draft shrinks before the
   kernel applies the SETATTR reply, and the kernel fills the short READ with zeros. `truncate` commits inside SETATTR,
   so its window is a WAN round trip. With `ftruncate` in a loop, 61 of 8,428 reads had zeros; on the local disk, 0 of 471,144.
2. **Calls that save implicitly exceed the 10 s bound.** At a cut-off site, `truncate`, and `rename` or `link` of a file
   with unsaved writes, fail after 28.5 s. The last two hold the kernel's directory lock, so reads of held files in
   that directory blocked for 27 s, and for 55 s behind two renames.
3. **Timeouts on one file add up.** The second of two appenders failed after 57 s, and a read of the file waited 26 s.
4. **A rename after the failed close of a new file returns ENOENT**, which P5 excludes.
5. **Losing one link fails saves under residency.** With `confine_to: [lon, van]` and their link cut, close fails with
   EIO. Refusing the relay is correct, but the promise of availability stated no such limit.

Commit 8db7f88 answers them. A short READ now waits until the kernel has had 100 ms to apply a truncation; keeping
readers off the draft would have fixed `truncate` but not `ftruncate`. The save before a rename, link or unlock fails
after 9 s without progress, and at once at a site known to be cut off. A close's timeout includes its wait for another
caller's commit. Findings 4 and 5, and `truncate` failing after `save_timeout`, are now stated limits.

### Checks of the checker

- A plain `mkdir`, which promises no durability, ran beside the P1 writers and was lost in every round, 56 times in all.
- A build without the wait for a second site and without recalls gave 195 P1 violations in one round of the first
  scenario, and 8 of P3 in one round of the second.
- One false alarm: a cut-off site correctly read a file saved elsewhere. A save's off-site instance can be at that
  site, so the checker now asks `shotfs where` before the partition.

Not covered: destroyed or restored disks, retirement, the correctness of locks, races for one name, clock drift, power
loss, and peak load.

## Commits 9d6f2be, 88f0405 and 876fdf5

The same scenarios ran unchanged on 9d6f2be, beside the six-site command of `docs/guarantees.md`. Finding 6 led to a
fix, so that command and the two cut-off scenarios ran again on 88f0405. Each ran once per commit. During the first
run the load average reached 242 on 32 cores, but the probe saw no scheduler or fsync stall over 0.3 s.

| Promise | Result on 9d6f2be |
| --- | --- |
| All, by `bench faults` | No violation in 500 faults of 41 kinds and 297,529 operations, in 576 s. Slowest read 2.2 s, slowest save 12.4 s |
| P1, P2 | All 1,276 acknowledged changes present after 16 site losses, each within 0.36 s of a return; no dangling name. The `mkdir` control was lost in every round, 50 times in all |
| P3, P4, P6, P7 | 145,060 reads with 50 to 104 keys delegated; none stale, torn or failed |
| P5, P8 | Held files served. Other reads and namespace calls fail within 5.3 s, or 0.05 s once the outage is known; close within 29.9 s. Sites converge. Findings 6 to 8 |
| P7, available | 53 failed reads from peers; every surviving reader correct; those on untouched mounts within 1.9 s |
| Residency | No marker at an excluded location |
| Reads during a truncation | No zeros in 30 single cases and 336 reads of the loop. Finding 9 |

Findings 4 and 5, and `truncate` failing after 28 s, occur as the guarantees now state. In one round, `shotfs sync` at both
survivors reported the restarted site as unreachable 1.1 s after its start, within the 2 s allowed for a returning site.

### Findings

6. **The fix of finding 2 missed an idle site.** Renaming or linking an unsaved file took 9 s in a known outage. Two
   renames in one directory took 18 s and blocked its reads for 16.5 s. The flush that was to detect the outage succeeds
   when no record awaits replication. Fixed by cb9129f: on 88f0405 these calls fail within 0.05 s.
7. **Finding 3 remains: a second appender fails after 56 s.** Timing each call showed 27 s in `write`, which waits for
   the file's mutex during the first commit, and 28 s in its own close. A third appender adds nothing. Now a stated limit.
8. **A read that overlaps a failed `truncate` gives EIO after 26 s**, although the site holds the file. On 3da274d it
   gave zeros. A new open reads the file correctly. Now a stated limit.
9. **Finding 1 is rarer, but not fixed.** The 100 ms delay assumes that the truncating thread gets a CPU in that time,
   so a new scenario ran the `ftruncate` loop at nice 19 on a core with three busy processes. Of 59,213 reads on the same
   mount, 444 had zeros past the new size; on the local disk, 0 of 2,519,558. The first took 0.109 s and the next ones
   1 to 4 ms, which suggests that the padded pages stay cached until the thread runs. The final content was correct.
   `truncate` by path at nice 19, beside one busy process, gave none in 123 trials. A fix needs evidence that the
   kernel has applied the size, not a delay. Commit 876fdf5 reads that size with `statx`; the delay remains only
   when `/proc` shows no descriptor of the file.

### The failed run on 88f0405

The six-site command exited with 1: one violation of availability in 309,992 operations, and none of another promise.
An `O_EXCL` create at `mum` returned EIO after 10.5 s with "no meta node of site 5 answered". From the start of the call:

| Time | Event at `mum` |
| --- | --- |
| 1.7 s | The leader is cut off one way. Its successor is elected at 3.4 s |
| 4.1 s | The successor is paused. The third voter is elected at 5.9 s |
| 8.1 s | That voter is elected again, three terms later, with no new fault at the site |

Two other sites also changed leaders during the call. A second 500-fault run and three scenarios had joined the machine,
and the load average was 500 to 590. Overload probably caused the third election, but that is not proven: the probe saw
no stall over 0.3 s during the call, and fsync stalls of up to 0.64 s from 3 s after it. It therefore counts as a
violation. It is not fixed; the guarantees now state that elections can exhaust a call's timeout.

### Scenarios on 876fdf5

| Scenario | Result |
| --- | --- |
| Reads during a truncation | No zeros in 45,262 reads of the loop at nice 19, 4,909 at normal priority, and 146 single cases. 18 reads after truncating and extending a file were correct and took at most 0.14 s |
| P1, P2 | All 1,265 acknowledged changes present after 16 site losses; no dangling name. In three rounds `shotfs sync` failed within 1.8 s of the site's restart |
| P3, P4, P6, P7 | 118,261 reads; none stale, torn or failed |
| P5, P8 | As stated, except that opening, writing and closing 80 MiB twice took 30.9 s to fail, against the scenario's bound of 30.5 s, at a load average near 500. Close was not timed separately, so it is unknown whether it exceeded `save_timeout` |

### Review of 9ad9373

That commit makes the simulation's durability check ignore a peer whose addition depends on the request. A founding
peer, or one added earlier or concurrently, still counts. The verdict therefore changes only if no such peer is left
unretired at the response: in a cluster of one site, or if a site is added and every earlier peer is retired during one
request. Both conditions were evaluated side by side on seeds 1 to 100, with two to six founding sites. With the wait
for a second site removed, both flagged the same 5,258 acknowledgements; with it, neither flagged any.

Not covered by this check: clock drift, the loss of unsynced writes in a power failure, and peak load.

## Commits b96e182 to 092a789

A new recorder and checker, again sharing no code with the product's, examined the changes since 3346e8a. Eight kernel
mounts at three sites overwrote files in eight ways, followed manifests, polled delegated names, read a hot file from each
other, raced for names, appended to a rotating log and incremented a locked counter. Signals interrupted the callers, and
placement kept moving the files. Afterwards an idle mount at each site read everything, and `fsck` ran. Disks were tmpfs.
The load average reached 944, but steal was at most 4% and no scheduler stall exceeded 0.35 s, so neither explains a finding.

| Commit | Faults | Operations | Violations |
| --- | --- | --- | --- |
| b96e182 | 13 of nodes: leaders, volumes, mounts and the bucket killed or paused, and links cut | 70,960 | None |
| b96e182 | 4 of sites: cut off and killed, with both survivors then read, or cut off for 34 s | 113,054 | Finding 13 |
| 0c838d6 | A site joins while a meta node of every site is killed; then 10 of nodes | 76,473 | None |
| 0c838d6 | 3 of sites | 117,094 | Finding 13 |
| 034f0b2 | 9 disks of leaders and volumes emptied or rolled back | 100,765 | None |
| 034f0b2 | The same 3 of sites | 114,214 | None |
| 62de94c | 20 of nodes | 91,270 | Finding 17 |
| 0d45a6c | 4 of sites | 141,658 | None |
| 0d45a6c | The join; then 11 of nodes | 69,451 | Finding 17 |
| 092a789 | 25 of nodes | 122,943 | None |

No run lost a saved change, read a stale or torn version, or ended with different sites. The serious findings, 11 and 16,
needed no fault: they came from scenarios written after reading the diffs. These other scenarios of that kind passed:

| Mechanism | Scenario | Last result |
| --- | --- | --- |
| Writes behind a save | Random writes and truncations against a model, while other opens save and the site's links flap | 1,463 reads and 329 saves; all correct |
| Saves with one barrier | Another mount saves, replaces or deletes the file between open and close | The last close won 30 of 30 |
| Delegation renewals | A holder is cut off with its leader, or also paused, while files and directories change | 14,848 reads; none stale |
| Packed records, one sync | All volumes of both allowed sites are killed 8 times during 3,931 small saves | No error; every file correct |
| Forwarding | Six mounts read the same ranges while mounts and volumes are paused | 864 ranges correct; 333 MB forwarded |
| Residency | A rule is added during saves, reads and kills, or after a writer or its mount was killed | No marker at an excluded location |
| P5 | Single calls at a cut-off site | Held files served. Rename and `truncate` fail after 7 s, then at once; close after 28 s |

### Findings

10. **A deferred rename took effect and returned ENOENT or EACCES**, in 16 of 16 trials, if another thread removed the
    destination directory or made it read-only during the wait for durability. The kernel refused the repeated call.
11. **That thread's next rename returned success and did nothing**, in 8 of 8 trials with the same source name, the same
    path buffers and an existing destination. The mount took it for the repeated call.
12. **After `mv` was killed, `rmdir` of the empty source directory gave ENOTEMPTY**, in 6 of 20 kills.
    Commit 62de94c removed deferred renames, and the scenarios of findings 10 to 12 pass on it.
13. **Changes that were pending when a 34 s cut healed waited 10 s more.** Reads behind their directory lock took 10.2 s,
    and 16.7 s when the next fault began meanwhile. Fixed by fc72aa4: the longest read is now 8.4 s.
14. **A restarting mount exposed the empty mount point** until it had reached its site. This was found in the code and
    changed in 62de94c. It is unchecked, because `shotfs dev start` detaches the dead mount itself.
15. **Without a quorum at its own site, an open behind another failed after 58 s**, twice `save_timeout`. Since 034f0b2 it takes 30 to 31 s.
16. **A new residency rule missed a large file that was being written.** `wait` succeeded, later chunks still went to the
    excluded site, and the bytes were there 45 s after the close. On 0d45a6c `wait` blocks until the close, and none remains.
17. **Opening a log to append gave ESTALE while it was being rotated**, in 2 of 5,179 appends of two runs. After ffa019c,
    3,478 appends had none. That is too few to prove the fix, and three directed scenarios never reproduced the error; the
    evidence is that commit's own test.

### Checks of the checker

- It reported each of 16 violations planted in a real record, covering P1 to P8, appends, locks and availability.
- A build without the wait for a second site and without recalls gave 2,719 violations of P3, 3,124 of P4 and 37 of P6.
  One site loss left an acknowledged change missing at both survivors.
- One false alarm: saves failed in a cut that was to last 1.5 s. The command that heals it had inherited open files, and its exec waited for their saves.

### Review of the tests changed from 3346e8a to 092a789

| Commit | Change | Verdict |
| --- | --- | --- |
| ba5014c | `TestDeposedLeader` halved `save_timeout` and kept its bound of 90 s | Looser, and it concealed finding 15. It now has the default timeout and a bound of 40 s |
| ba5014c | `TestSlowPeerGetsABoundedMargin` starts with its longest delay; simulated outages last 8 s instead of 6 s | As strict; both follow the outage timeout of 7 s |
| 9baef63 | The checker bounds each call at 10 or 30 s, besides 80 s for an operation | Stricter |
| 9baef63 | The checker permits one failed fsync of a directory after a restore | A new exemption for documented behavior. A second failure is a violation |
| 6a51368 | The short fault run has four mounts per site, and must forward blocks | Stricter |
| 2cbd5e5 | `TestPowerLoss` has larger segments and 12 copies instead of 8 | As strict |
| f7e0564 | The tests of an interrupted state copy count installations instead of first pages | As strict, with two more cases |
| 912f83d, 4698bdb | The fan-out tree's depth bound rose from 100 to 500, and the pacer's settling time from 10 to 20 s | Looser, following changed parameters. Neither is a fault test |
| 62de94c | `TestConcurrentRenamesShareTheirRoundTrips` was removed | Removed with its feature |

Not covered by this check: the loss of unsynced writes in a power failure, restoring or retiring a site, clock drift, peak
load and a user's mount. The joining site's state was small, so the kills may have missed its transfer.

## Commits 279f57e to 1ea3a58

The same recorder ran after the last fixes, with new scenarios for a restore, a retirement, a mount's restart and old data
directories. After the first row, runs were pinned to 8 cores, mostly two clusters at once, on a machine that also ran
the 500 faults. Operation counts include the immediate errors of killed mounts.

| Commit | Faults | Operations | Violations |
| --- | --- | --- | --- |
| 279f57e | 4 of sites | 128,186 | None |
| 279f57e | 12 of nodes | 22,667 | None |
| 279f57e | 7 of disks | 27,903 | None |
| 279f57e | The join; then 4 of nodes | 15,595 | None |
| 279f57e | A site is erased and restored from backups taken under load: with empty volumes, then with old ones | 42,893 | None |
| 279f57e | A site is erased and retired, and the heir's leader is killed 0.25 s after the command starts; two runs | 118,144 | None |
| fe599b4 | 2 of sites; 5 of nodes; a restore | 42,918 | Two kinds of false alarm, below |
| fe599b4 | The retirement | 11,780 | None |
| fe599b4 | 6 of disks, with every recording mount covering a stale one | 15,949 | None |
| 1ea3a58 | 3 of sites | 67,809 | Finding 20 |
| 1ea3a58 | 12 of nodes | 33,456 | None |

No run read a stale or torn version, or ended with different sites. The only saved files lost had `durability: site` at an
erased site; after the restores, `fsck` listed only such files. All 21 earlier directed scenarios passed on 279f57e, and
the four that were repeated on fe599b4 passed there.

All 18 nodes of 279f57e refused the data directories of 092a789, naming the version and the remedy. The old build then
read every file and passed `fsck`. The directories are not byte-identical afterwards, because Pebble flushes its log before
the version can be read; segment files are unchanged. A new mount was still retrying its handshake with old servers after 12 s.

### Findings

18. **A restarting mount still exposed the local directory**, between detaching the stale mount and mounting: in 15 of 24
    restarts, for up to 97 ms. A task that ran `makedirs` and saved a file throughout 20 restarts had 12 of 56 successful saves
    land on the local disk. Since a40275a root mounts over the stale mount: no exposure in 24 restarts, and all 147 saves
    were present. At most two mounts stack, and SIGTERM or `umount` removes both. For a user's mount it is a stated limit.
19. **`shotfs mount` cannot replace a stale mount through a symbolic link to it.** It exits with ENOTCONN, before and after
    a40275a. The real path works. Not fixed.
20. **One correct read took 10.28 s**, against this checker's 10 s for an open and its reads, while the directory's owner
    was killed and restarted. It probably waited for the kernel's directory lock behind two changes, which ended after 7.25
    and 10.22 s. Its calls were not timed separately. Not fixed.

### Checks of the checker

Both false alarms appeared on starved cores. After the corrections the same three records pass, and the 16 planted
violations are still reported.

- Eight losers of a race seemed to have won. Each had won, and then repeated its attempt, because the recorder rounded a
  wake-up that was over 1 s late to the next slot.
- In two runs, 24 renames failed with EIO in one directory of a surviving site. The lost site had died during a rename
  into that directory, and the mounts logged it as the unreachable site. The guarantees state that a site keeps what it had
  borrowed, so the checker now permits errors in that one directory during that outage.

### Review of the tests changed from 092a789 to 1ea3a58

| Commit | Change | Verdict |
| --- | --- | --- |
| 1ea3a58 | With `reconnect_time`, a catch-up of up to 60 s does not count against a call that does not fail | As strict about P5, which bounds waits for an unreachable site, although it accepts more histories. The injector never sets the field |
| 00a7ea6 | The format tests also refuse version 1 | Stricter |
| a40275a | A test of finding 18 | New |
| 2a55a32, fc3ea76 | The pool's admission test follows its new rule, and a test of socket statistics was removed with its feature | Neither is a fault test |

The history of the 612 s cut gives 7 violations without `reconnect_time` and none with it. A time 15 s later gives 5, and a
catch-up of over 60 s gives 7. The field is trusted like the rest of the intervals file: a time 36 s too early also passes.

Not covered by this check: the loss of unsynced writes in a power failure, clock drift, peak load, a user's mount, a
restore without `--restored`, and of placement's rules anything but residency and correct reads while files move.

## 500 faults after the overload fixes

The six-site command of `docs/guarantees.md` ran four times with its seed unchanged, each time beside other load. None had a violation.
10,000 simulation seeds passed on a40275a; 1ea3a58 changes only the checker.

| Commit | Operations | Slowest read, save |
| --- | --- | --- |
| 4561d0b | 430,029 | 1.8 s, 10.7 s |
| 424d504 | 428,298 | 2.9 s, 9.5 s |
| a40275a | 387,495 | 1.7 s, 9.4 s |
| 1ea3a58 | 417,176 | 1.9 s, 10.6 s |

## Commits ebc6847 to c532444

The same independent recorder and checker ran with new seeds against P1 to P8, all or nothing, appends, locks and
availability: three sites, eight kernel mounts under load, then a read of everything at each site and `fsck`. All runs
shared 14 cores with other work. The checker still reports its 16 planted violations.

| Scenario and seed | Faults | Operations | Load average | Result |
| --- | --- | --- | --- | --- |
| Nodes, 42 | 14 | 48,868 | 200 | No violation |
| Sites, 43 | 3 | 83,784 | 200 | No violation; the longest read took 9.9 s |
| Disks, 44 | 5 | 31,409 | 270 | No violation |
| Restore, 41 | 2 | 76,025 | 160 | No wrong answer; `fsck` listed only lost `durability: site` files. Three reads and a rotation took 10.4 to 11.3 s, probably finding 22 |

Batched pre-sync (8715fba) passed its directed scenarios. In a cut, 60 reads that joined one batch or repeated batches
failed after 7.2 to 7.3 s, against 7.4 s without a batch; with a relay they succeeded after 7.3 s, against 7.5 s (load
average 140 to 190). Canceled batches and duplicate chunks gave the right bytes and left no fetch behind. Through mounts,
5,000 confined files were read during pre-sync, a volume kill and a 13 s cut of the reader: 10 EIO, no wrong byte, no read
over 10 s. The excluded site got EACCES for all, and stored none of 200 sampled files.

### Findings

None was fixed at c532444.

21. **Since bd8183b a forwarded change can be applied twice.** The owner applies it, its response is lost with its leader,
    and the caller's lease ends. The caller's site retransmits to the owner's next leader, which answers `KindLeaseEnded`.
    The client takes that as proof of no effect, although the same send had one. In 3 of 3 in-process runs each, an
    exchange was undone and returned success, `mkdir` gave EEXIST, `rename` gave ENOENT, and an append followed by another
    client's was in the file twice. The earlier client passes, but only because its hedged sends counted as resends.
    The test ends the lease explicitly. A trial fix passed: the server checks the lease before it submits and marks that
    refusal `NotExecuted`, and the client treats every other `KindLeaseEnded` as indeterminate.
22. **A call that needs a site in recovery after `--restored` fails after 30 s, not 10 s, and the waits add up.** That
    site sends heartbeats, so it counts as reachable, but drops requests. Each 9 s timeout is retried until `save_timeout`.
    With one site replaying over 4 Mbit/s links, two `mkdir` calls in its directory gave EIO after 30 and 60 s. An `open`
    of a held file waited 59.5 s for the kernel's directory lock behind them (load average 107). 1ea3a58 gives the same times.
23. **Since 0b095da `export` removes every xattr that the source lacks, except `security.*`.** That includes the default
    ACL and user xattrs of an existing destination directory (observed). Linux refuses to remove `system.nfs4_acl`, so an
    export to NFSv4 with ACLs should fail (from kernel patches; not run).

### A failure of `TestPromisesHoldUnderFaults`

Two opens at mum waited 13.5 s during the restore of van. Only log tails remained. The run queue had reached 357, a `stat`
that needed no other site took 17.5 s, and volumes of two sites timed out on the bucket, one of them in the link emulator's
SOCKS handshake. In this test that one process also carries the traffic inside each site. The first round was repeated:

| Build and condition | Load average | Longest `stat` | Longest wait for an outage | P5 violations |
| --- | --- | --- | --- | --- |
| c532444, 14 shared cores, twice | 140 to 270 | 6.2 s, 8.0 s | 5.3 s, 6.8 s | 0 |
| c532444, one shared core | 170 to 190 | 12.5 s | 10.2 s | 2, at mum |
| c532444, emulator stopped 98% of the time for 13 s | 170 to 270 | 20.6 s | 15.5 s | 4, all `stage` at mum, as in the failure |
| 1ea3a58, one shared core, twice | 80 to 250 | 13.9 s, 18.4 s | 7.1 s, 9.5 s | 0 |

Starvation suffices, and is the probable cause: the checker attributes every wait in a rename directory to a concurrent
outage. Finding 22 is unlikely to explain it, because van had no leader until the last 2 s. Without the history neither is proven.

### Review of the changed tests

No test and no rule of the product's checker was weakened. 4251e64 makes the checker stricter about `reconnect_time`.
48e7e99, 91d7de4, 68d8555 and 24f1077 were read without a finding, but had no directed scenario. `exec` returned the right
exit code in five cases with orphans and signals. Not covered: power failure, clock drift and peak load.

## Commit d911ce9

The same independent recorder and checker ran once per scenario, with new seeds, against P1 to P8, all or nothing,
appends, locks and availability. Three clusters at once shared 32 cores; no scheduler stall exceeded 0.21 s.

| Scenario and seed | Faults | Operations | Load average | Result |
| --- | --- | --- | --- | --- |
| Nodes, 52 | 20 | 76,246 | 181 | No violation |
| Sites, 53 | 4 | 119,963 | 133 | One EIO, finding 26; the longest read took 8.8 s |
| Disks, 54 | 8 | 66,477 | 158 | No violation |
| Restore, 51 | 2 | 100,760 | 137 | Six reads flagged under P3, within its stated limit; `fsck` listed only lost `durability: site` files |
| Retire, 55 | 1 | 78,672 | 190 | No violation |
| Separately: `bench faults`, six sites, 3 | 500 | 438,856 | Not recorded | No violation. Slowest read 2.3 s, save 9.1 s; longest wait for an outage 7.9 s, and 28.0 s in a close |

The six reads followed a restore. One mount had seen an unacknowledged rename between its site's cut and its destruction,
and the restored site served the previous version. The guarantees state that limit; this checker has no exemption for it.

### The fixes of findings 21 to 23

| Finding | Result |
| --- | --- |
| 21 | Fixed: the exchange, append, `mkdir` and `rename` each passed 3 of 3 runs |
| 22 | Fixed: the two `mkdir` calls gave EIO after 4.6 and 5.9 s, and the `open` took 5.4 s. Five other kinds of change then failed in 1.1 to 1.7 s (load average 112 to 129). See finding 25 |
| 23 | Fixed: an export keeps `trusted.*`. It still replaces the destination's user xattrs and POSIX ACLs, as now documented. NFSv4 was not run, and the fix has no test |

No test was weakened. Reverting either half of the fix of 21, or the fix of 22, fails a test.

### Findings

None was fixed at d911ce9.

24. **Retrying a failed append can apply it twice.** The forwarded commit waits at an owner that is catching up. The save
    fails, its lease ends, and it is retried before that request expires (9 s). The caller's site refuses the ended lease,
    and `Sync` carries no vector, so the owner answers before it has run the first commit. The retry then sends a new
    request. With another client's append between the two, the file held `line+line` in 3 of 3 in-process runs, with and
    without the fix of 21. The test cancels the save and ends the lease explicitly. A trial fix passed 3 of 3: send a probe
    flush to the owner before `Sync`, which makes it apply the end of the lease.
25. **A change at a recovering owner fails after about 1.2 s, not at once.** It waits for one retransmission timeout.
    An `open` behind 20 queued `mkdir` calls in one directory took 23.7 s (load average 112 to 129).
26. **One rename in a directory of van gave EIO at van, 7 s after lon was cut off.** Other changes there succeeded during
    the cut. A move by lon into that directory ended as the cut began, so the rename was probably forwarded while lon had
    borrowed the directory, and not redirected when it returned. It was seen once.

Not covered: power failure, clock drift and peak load.

## Commit b3ac3d9

The only code change since d911ce9 is the fix of finding 24. The same independent recorder and checker ran once per
scenario on three sites, through kernel mounts and with new seeds, against P1 to P8, all or nothing, appends, locks and
availability. One cluster at a time shared 32 cores with other tests; no scheduler stall exceeded 0.14 s.

| Scenario and seed | Duration | Faults | Operations | Load average | Result |
| --- | --- | --- | --- | --- | --- |
| Nodes, 62 | 80 s | 18 | 90,816 | 104 | No violation |
| Sites, 63 | 80 s | 3 | 117,321 | 128 | No violation. The longest read took 8.0 s, and the longest save, with all its calls, 36.2 s |
| Disks, 64 | 75 s | 9 | 107,616 | 70 | No violation |

`fsck` was clean after each. The checker caught all 16 violations planted in the first record. Finding 26 did not recur,
but has no fix. The guarantees now state the delay of finding 25.

The reproduction of finding 24 passed 3 of 3 runs. Without the fix, it and the new regression test fail. No test was weakened.

### Finding

It was not fixed at b3ac3d9.

27. **A retried append is still applied twice if its new name became a hard link to another site's file.** A client opens
    a name that does not exist, and another client links a file there before the save. The commit goes to the file's owner,
    but the retry probes the directory's owner. With the faults of finding 24, the file held `line+line` in 3 of 3 in-process
    runs, and in 4 of 5 without the fix of 24. The test cancels the save and ends the lease explicitly. A trial fix passed
    7 of 7: if the name exists after the first sync, also call `syncWithOwner` for its inode, and observe it again.

Not covered: restore, retirement, `errors --retry` through a mount, power failure, clock drift and peak load.

## The check of 2691699

Finding 27 is fixed. `bench faults` found no violation in 500 faults and 397,719 operations, nor did the nodes scenario in 79,392.
In the sites scenario (119,025 operations), two renames into a directory of van gave EIO while mum was cut off. mum was moving a
file into it as the cut began, so it had probably borrowed the directory, which is a stated limit.

28. **A retried append is applied twice if it went into another client's new file, which was then renamed.** Not fixed; it
    reproduced in 3 of 3 in-process runs. Another client creates `log` between the save's observation and its commit. The append
    is applied to that file and its response is lost. `log` is renamed and the lease ends. The retry finds neither the name nor its
    own inode, so it creates `log` again with the same line.

## Commits 8a1cc40 and c494643

A new independent recorder ran 39 processes on six kernel mounts of three sites: saves by close, fsync, rename, redirect and
subprocess, killed writers, manifests, appends, locks and races for names. Then came `errors --retry`, a read of everything
at each site, and `fsck`. Its checker covers P1 to P8, appends, locks and availability, and reported 7 of 7 planted
violations. The load average at the end of the runs was 276 to 389 on 32 cores.

| Commit, scenario and seed | Faults | Operations | Violations |
| --- | --- | --- | --- |
| 8a1cc40: nodes, a link, the bucket and mounts, 71 | 14 | 23,456 | 0 |
| 8a1cc40: a cut of 38 s, a killed site and a one-way cut of 34 s, 72 | 3 | 30,035 | 0 |
| 8a1cc40: a site paused for 36 s, a site's meta disks erased, and a cut of 27 s, 73 | 3 | 27,708 | 0 |
| c494643, with read replicas: as 71 and 72, seeds 81 and 82 | 17 | 47,504 | 0 |

After the first run the checker got one exemption: ENOENT while `dev start` restarts the caller's mount. Unlike `shotfs mount`,
that command first detaches the stale mount.

Directed scenarios passed for the defects of 8c0a23f in closes, killed writers, retries, locked ranges, logs, a full cache,
empty meta disks, a rebuild from the bucket, `restore --at`, outages, `link`, `verify` and directory times. No read was stale
after 219 changes under a delegation holder while replicas and voters failed. Variations gave the findings.

### Findings

None was fixed at c494643. The first three need no fault.

29. **An earlier open's close undoes a later, saved truncating write on the same mount.** `exec 3>f; echo new > f; exec 3>&-`
    leaves `f` empty, without an error. Of 44 such scripts, 10 differ from a local disk at 8c0a23f, 9 at 8a1cc40 and 18 at
    c494643, where new files are affected too. The model of closes misses it, because it truncates only when all is saved.
30. **A process that writes nothing publishes another's half file**, by `flock f true` or by closing an `O_RDWR` open.
31. `{ echo header; slow & } > f` publishes the header alone. `exec 3>f; sleep 2 & exec 3>&-; kill -9 $!` loses the truncation.
32. **An automatic retry creates a file that its writer tried to remove.** After the failed close, `unlink` gave ENOENT.
33. After `errors --retry`, two conflicts were still listed with `retry: automatic`.

### Exemptions of the product's checker

| Exemption | Verdict |
| --- | --- |
| A fault of the caller's mount or site, two locations at once, the owner or its heir, state lost in a restore, a mount's own unsaved writes, 4 s per election | Justified. The allowance for a catch-up is gone |
| A name whose rename ended up to 5 s before an outage, or began up to 10 s into it | The loan is unavoidable, but only a one-way cut needs the 10 s |
| Any failed change at a cut-off site | Too wide: it accepts a close that fails before `save_timeout` in a short cut. Such closes succeeded in a directed run |

### Changed tests

| Test | Verdict |
| --- | --- |
| The simulation's vector per request (6625a01), and its minimum over sends (a8246f4) | Right. The minimum would also hide a vector that fell without a restore |
| Ownership tests | As strict, for narrower loans |
| `TestEveryAppenderLearnsThatASharedSaveFailed` | Right for automatic retries, and now checks the content. It omits an appender after `--discard`, which got EIO in a directed run |
| `TestIsolatedSiteCommitsNoDurableChange` | Right to expect an immediate failure, but it lost the error's kind and the save that outlasts a cut |
| `TestRetirementWaitsForANewSiteThatTheCoordinatorDoesNotKnow` | Right, but no longer requires that the new site ever serves |
| `-execve-blocks` | Off by default, and limited to `execve` with several opens. `test/kernels/run.sh` sets it for every kernel |

### Limits that the journal does not show to be forced

- Between opens of one mount, the last close wins (finding 29).
- A killed child's stores to an inherited mapping become current (reproduced).
- A close saves early with over 16 write opens, over 128 descriptors or a slow `/proc`: these are bounds on cost.
- On Linux 5.10 and 6.1, an unlock can miss queued pages. The reason given, the file's lock, applies to rename.
- SQLite's WAL mode on two mounts is unsupported, but is not stated to be refused.
- A new file whose save failed gives ENOENT, although a retry creates it (finding 32).

Not covered: S3 errors and versioning, restricted certificates, the status page, upgrades, retirement, rolled-back disks,
stripes, old kernels, the race detector, power failure, clock drift and peak load.

## Commits a70da80 and 4bee636

The independent recorder was extended with saves by `link`, GNU `cp` and `shotfs cp` whose source is then removed, races to rename
one file, and lookups on two mounts around each name change. The clients of each second mount ran as a user without a key. Its checker
reported 7 of 7 planted violations, and `fsck` was clean after every run. The load average at their ends was 55 to 127 on 32 cores.

| Commit, scenario and seed | Operations | Violations |
| --- | --- | --- |
| a70da80: a site down, and meanwhile 12 meta node kills at the others, 91 and 94 | 85,619 | 0 |
| a70da80: offline mode with three node kills, and its drain, 92 | 110,725 | 0 |
| a70da80 and 4bee636: each site killed in turn, the other leaders paused and killed, 95 and 96 | 61,223 | 0 |

Mistakes in the recorder left seed 91 with three mounts, and gave the unprivileged appends and locks of 92 and 94 a correct EACCES.
So only 95 and 96 check locks. After seed 92 the checker stopped applying P4 to the saves of a site in offline mode.

A `link` in a healthy site's own directory once gave EIO after 5.2 s in another fault run. It did not recur in the 4,711 successful
links of the runs with a site down, and its cause is unknown.

Directed scenarios passed for 24 random sequences of `copy_file_range`, writes and truncations, read after the source was removed and
its site killed, and for 24 commands that a user without a key must be refused.

### Findings

Findings 29, 30, 32 and 33 are fixed. Both cases of 31 still reproduce; the guarantees now state the first as a limit.

34. **Truncated bytes returned if an earlier open wrote again.** `(echo a; sleep 1; echo b) >> f & sleep .5; : > f` kept both lines.
    Fixed for appends in c351f8a. `exec 3<>f; echo new > f; printf X >&3` still restores the old bytes, as the last close wins whole.
35. **`bench faults record` discarded failed saves outside its run**, 34 of 34, with their kept bytes. Since b57aa8a it discarded
    whatever it could not record. It was not fixed at 4bee636.

### Changed tests

| Change | Verdict |
| --- | --- |
| `history/offline.go` | Right, and strict if the site survives. If it is destroyed, the exemption spans the whole fault, even before the mode begins and after it ends, and no offline save has to succeed |
| b57aa8a: a process start is timed as a close | Right, since `execve` closes descriptors. But the manual says that it waits for no save |
| b57aa8a: unrecordable retries are discarded | Wrong (finding 35). As before, kept bytes with a corrupt header are not reported |
| `TestRollingUpgradeUnderLoad` waits for a volume's raise | As strict |
| `testConcurrentCreators` | The same expectation for other mounts. It no longer checks the writer's mount between the closes |
| `TestScannerReadsALargeTableOnce` | Stricter about stale indexes. Closes within 1 s of their open now scan the whole table, and it does not bound that cost |

Not covered: the loss of a site in offline mode, read replicas, upgrades, retirement, power failure, clock drift and peak load.

Finding 35 is fixed: a recorder leaves failed saves outside its run alone, which `TestSeparateRecordersDetectALostFile` checks.

## The last checks

Models that wrote none of the code recorded these histories with checkers of their own. The first two ran on cores that were saturated at times, so they establish no time bound.

| Commit | Workload | Operations | Faults | Violations of content |
| --- | --- | --- | --- | --- |
| 846fced | Frames and manifests | 503,645 | 225 | None |
| 846fced | Locks, SQLite, appends and moves | 24,847 | 299 | Four torn files, consistent with [a bug that is now fixed](bugs/unrelated_lock_saves_killed_writer.md) |
| 28bf23a | Frames and manifests | 168,583 | 76 | None |
| e3608a8 | Locks, SQLite, appends and killed writers | 7,010 | 83 | One short read at a cut-off site, consistent with the open `partly_cached_read_is_short` |

Of 10,000 simulation seeds at 2741576, [one failed](bugs/joining_site_keeps_void_records.md).
