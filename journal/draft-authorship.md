# Who changed a draft

A design review by a model traced about 50 bugs of closes, locks and appends to six causes. This entry covers three. Each bug has a file in [bugs](bugs).

## The writeback cache

With the kernel's writeback cache a WRITE named no process, flags or exact range, arrived after saves that should have had it, and could not
return an error. The kernel also owned a file's size and times. The mount no longer uses that cache, nor `FOPEN_DIRECT_IO` for appenders.
The fanotify watcher and the recovery of appends from pages are deleted. Four things had to come with that.

| Problem | Solution | Tried or rejected |
| --- | --- | --- |
| The kernel splits one append at 1 MiB, and after a page that it has not read. A save between the parts lets another mount's line in | Every commit waits until the kernel's size has reached the end of the last WRITE. The kernel ignores sizes in replies during an extending write, so the mount can read it with `statx` | An `fsync` of the mount's own descriptor needs the inode lock, which a waiting `fsync` or `rename` may hold. My first version waited for ever if the size could not be read (`DetachedMountSavesABusyLog`) |
| Dropping pages to fetch mapped stores races with a write: the kernel unlocks a written page before its WRITE, and a reader can cache it again without those bytes. `ReaderOfAppendsGetsNoZeros` read a zero at offset 900 | The mount opens and closes the node, which writes the pages and keeps them. Where it must drop pages, it drops them again in a WRITE that a READ may have overtaken | `NOTIFY_RETRIEVE` cannot compare an appended page, because it stops at the kernel's size. Only dropping pages again often waited for the page that the WRITE had locked: the test did not end in 46 s, and now takes 1 s |
| The kernel now shows the link count and times of each reply | Unlink and rename expire every open node of the file. A reader's node keeps its version's times | |
| A write can wait for a chunk | It ends when its caller is killed. A live file's new bytes start a new chunk after every save | Doing that for all files would make saves fetch chunks in order to merge them |

Three alternating runs, on 4 shared cores at a load average of 76 to 120. One process wrote a new file of random bytes.

| Work | 1c2dda9 | Without the cache |
| --- | --- | --- |
| 64 MiB in 4 KiB calls; with the close | 534 to 734 MB/s; 0.85 to 1.00 s | 28 to 31 MB/s; 2.47 to 2.65 s |
| In 64 KiB calls | 906 to 1,196 MB/s; 0.72 to 0.79 s | 139 to 144 MB/s; 0.79 to 0.81 s |
| In 1 MiB calls | 969 to 1,249 MB/s; 0.70 to 0.74 s | 185 to 240 MB/s; 0.66 to 0.72 s |
| 12 MiB in 4 KiB calls, with the close | 0.34 s | 0.66 to 0.71 s |

A mount that cannot reach its own mount point, or an `O_DIRECT` appender, lacks the kernel's size. A save then waits up to 3 s for a WRITE that ends inside a page.

## Unsaved changes have authors

Authors were inferred from open flags and the age of handles, and no save reset them. Now each change raises a count, each handle records the count of its
last change, and a save records the count that it covered. A store to a mapping counts for every handle that can be mapped.

- A close beside another write open saves only if its handle has an unsaved change.
- An unlock saves a draft if a changed handle is the lock's own, was opened or written by the lock's requester or opener, or was opened by their descendant after the grant.
  Saving every draft publishes a stranger's half frame; saving only the lock's own loses the holder's second open.
- A process that has overwritten the file still counts as a writer after its save. Its kill fails the others with EIO, as the model in `RandomCloses` requires.

Costs: a lock request or a saving close of an `O_RDWR` file makes the mount open and close it. A close that would publish an overwrite reads
the whole descriptor table, so closing n such files is quadratic.

## A draft hides only what it changed

A draft stayed visible until its last reader closed, with its whole inode as of the open. Now it leaves the table with its last writer, and its readers keep their content like any others.
It shows the latest attributes that a lookup or lock has read. `fstat` alone does not refresh them, because a write reads attributes too and must not fail in an outage.
A draft with only appends yields to a newer version. One with unsaved locked ranges still shows its own base to new opens of its mount until the next lock, because those writers must share one page cache.
