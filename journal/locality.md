# Locating a job's inputs, and the Python package

Targets: `locate` answers for 100,000 paths in 2 s, and `prefetch --files-from` runs at the link's rate. Both are met. The cache-only site is not built.

## Where a list is resolved

| Option | Verdict |
| --- | --- |
| `stat` of each path through the mount | Not built. At the 60 µs of a warm `stat` it takes 6 s, and a cold one passes a barrier |
| The kernel resolves each distinct directory, and the leader the names | Not built. A list with a directory per file is as slow as the first option |
| Every site resolves the paths | Not built. 8 MB would cross each link, in slow start, and each site would repeat the lookups |
| The client's leader resolves them, and sends the differences of the sorted inode numbers | Chosen. About a byte per file crosses a link |

Only the client's machine knows what `/shows` or an absolute symbolic link means. So a request has *aliases*, the local prefixes at which its paths enter a mount. If a link's target has
none, the leader returns the target and does nothing else, and the client repeats the request with the alias. A list always goes through the mount, which adds the caller's credentials: one route, with or without a key.

The first version took 9.0 CPU s at the client's leader for a shuffled list of 100,000, and 2.6 to 3.2 at each other leader, on a busy machine. Two thirds were lookups: a batch of 2,048 shuffled paths shared
few directories, and each lookup also read the file's inode. The client now sorts the list, and a file's directory entry suffices. The two changes were not timed apart.

## Measured

`go test ./test/pipeline -run '^$' -bench InputLists -benchtime 1x`, three runs on an idle 32-vCPU VM. Six sites with links of 1 Gbit/s; only `lon` has the files, and `sel` is 240 ms away.

| List | `locate`, s | Its estimate for `sel`, s | `prefetch` to `sel`, s |
| --- | --- | --- | --- |
| 100,000 files in 1,000 directories | 1.10 to 1.30 | | |
| 100 of 13 MB | 0.84 to 0.86 | 11.3 | 12.1 |
| 100 of 250 KB | 0.85 to 0.87 | 0.22 | 1.0 |
| 10,000 of 20 KB | 0.88 to 0.90 | 1.7 | 2.8 |

A small list's 0.85 s are two round trips to `sel`, one of which finds its leader, and the 0.3 s for which each site samples its links. A prefetch takes 0.8 to 1.1 s more than its estimate: three round trips,
which the estimate omits because no choice of a site depends on them. At 846fced, 100 listed files took 20 s, as 100 commands.

The estimate uses the bytes that the senders' volumes count during the sample. Its behavior under load has a unit test, and was not compared with a real prefetch.

## Python

| Option | Verdict |
| --- | --- |
| A gRPC client | A second implementation of the client |
| The mount's ioctl | Its protobuf messages would become public, and need a second codec |
| The command, with `--json` | Chosen. It needed only an errno for each failure: `--json-errors` |

A fork in another thread keeps every pipe of that moment open, so a call uses temporary files, and no decision waits for an end of file. The `with` block of `stage` runs a shell as the staged command, which exits with 0 only when it reads the word `commit`.

## Independent test

An independent tester, a model, tried sparse, copied and archived files, a cut from a site and from the bucket, a subtree mount, a user without a key, and 12 variants of a list. It found two wrong answers, both fixed:

- A site whose volumes were all down was complete, because the namespace lists its instances. It is now unknown. With only some volumes down, the instances still count as present.
- In a process that ignores SIGCHLD, `subprocess` reports exit code 0, so a failed `sync` returned normally, as would a failed commit of `stage`. The package now also reads the command's error report.
  A command that a signal kills prints none, so that stays undetected in such a process.

## The cache-only site

It needs a member that emits no stream, whose acknowledgement never counts, and which deletion and trimming stop waiting for after a lease. [Exclusion](deletion-in-a-cut.md) covers only what is written during a cut, so the site would also have to copy
a peer's state on its return, and stop serving before its lease ends. None of that was attempted.
