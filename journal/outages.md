# One timeout for each outage

## Problem

Every call had its own timeout, and the kernel runs the changes to a directory one at a time. With a site's servers stopped,
24 writers were still blocked after 8 minutes. At a cut-off site each close waited 28 s, each change at a recovering owner
1.2 s, and calls waited up to 36 s for a catch-up, which the history checker excused.

## Options

| Option | Verdict |
| --- | --- |
| Shorter timeouts | The waits still add up, and overload becomes errors |
| After a timeout, fail for a fixed period | Fails calls after the recovery, and lets one call per period wait again |
| Use a mount's volume monitors | They probe only during calls, so an idle mount would act on old failures |
| Each error has the age of its outage, and timeouts count from its start | Chosen |

A mount probes its own site once a call has been unanswered for 1.5 s, and until a probe succeeds. The leader no longer holds
a commit while it is isolated; the mount repeats it. For another site, the outage includes its recovery and the catch-up.

| 24 concurrent calls in one directory; one run of `test/faults` on a busy 32-core machine | First calls | Later calls | First success after the cluster is ready |
| --- | --- | --- | --- |
| Own site paused, `save_timeout` 12 s | 10.5 s | 11 ms | 0.16 s |
| Own volumes killed, likewise | 10.1 s | 86 ms | 0.05 s |
| Cut off, `save_timeout` 10 s | 8.1 s | 75 ms | 0.09 s |
| Recovering owner | 7.4 s | 64 ms | 0.02 s |

## When a catch-up ends

A limit on the current backlog might never be met under overload. So the target is fixed: what either site had applied when
the peer returned. With a catch-up of 14 to 19 s, the longest call took:

| Target | Longest call |
| --- | --- |
| From the heartbeats of the first 0.7 s, which had been queued since the cut began | 8.2 s |
| From those before the first that echoes a time after the return | 6.9 s, 18.6 s |
| From that first fresh heartbeat too, and also ending the wait that follows a response | 1.4 s, twice |

The price is an error where a call used to wait and succeed; [catch-up.md](catch-up.md) has since reduced it. Saves in the returning site's own directories need only that
the peer catches up with it.

## Killed callers

INTERRUPT does not identify them: it comes for any signal, and only once. A request that has waited 1 s reads its thread's
pending signals. A killed reader ended after 0.97 s instead of 10.5 s. A thread behind the kernel's directory lock has sent no
request, so only the timeout of the lock's holder releases it. Lock requests, writes that wait for room, and a rename or link of
an open file still wait for the outage's timeout, because canceling them could fail another process's save.

## The checker's exemptions

| It excused | Now |
| --- | --- |
| 60 s of catch-up | Nothing |
| Any wait below 80 s at a stopped site, for an unfinished call, or for a call that had to succeed | The bounds of P5; 30 s for any call but a save that has to succeed |
| The whole of a meta node's fault | 4 s: an election of up to 2 s, 1.5 s for the first contact, and the delegations |
| Any wait that overlapped a fault of the mount | The overlap |
| Any change in a directory with renames, during any site's outage | [The name being moved](name-loans.md) |
| An inherited directory during any site's outage | The heir's outage |
| The loss of anything unacknowledged that a site saw, however long before it was lost | What P4 had not yet delivered |

Under the narrower checker, a run of 90 faults had one violation, and a short run had one of the same promise whose details were
not kept. After a restore, a directory's fsync reported as lost a mkdir that a later rename had made durable. A durable rename now
clears the mount's list of unconfirmed changes.

## Limits of P5 that remain

Both are errors. The kernel looks up the source of a rename first, and a new file whose save failed has no name yet, so the
rename fails with ENOENT. It would pad a read that overlaps a failed `truncate` with zeros, so that read gives EIO.

`sync` accepts one unreachable owner of ancestors, because a second site has each rename that it acknowledged. With two
unreachable sites, that second site may be the other one.
