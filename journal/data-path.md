# Real frames on links of 10 Gbit/s

On such links 8c0a23f read a cold shot at a fifth of the link, and spent 22 CPU seconds on each saved or delivered gigabyte.

## The roofline

`go test ./test/roofline -bench .` measures each term. These are single runs on an idle 8-vCPU AMD EPYC virtual machine with ext4.

| Term | CPU s/GB |
| --- | --- |
| Copy, outside the processor's caches | 0.07 |
| Block checksums | 0.07 |
| AES-GCM, one direction | 0.39 |
| Loopback TCP, both ends | 0.57 |
| **One hop at best:** TCP and AES twice | **1.35** |
| One hop of plain `crypto/tls`, which makes a system call for each record of 16 KiB | 1.89 |
| One hop of gRPC in 8c0a23f | 2.58 |
| First touch of process memory, in small and in huge pages | 0.90, 0.06 |
| Synced write, direct | 0.20 |
| Synced write through the page cache; into memory that the machine has used before (on the 32-vCPU machine) | 4.83; 0.46 |
| Read from the disk, direct and through the page cache | 0.13, 0.83 |

| For each byte | Saved | Delivered cold |
| --- | --- | --- |
| Hops | 4: mount, second local copy, link, second remote copy. 5.4 | 2: link, mount. 2.7 |
| Checksums | 5. 0.35 | 4. 0.28 |
| Disk | 4 writes. 0.8 | A read at the holder, a write and a read of the site's cache, a write of the mount's. 0.66 |
| FUSE | 2 copies. 0.14 | 2 copies. 0.14 |
| **Floor, CPU s/GB** | **6.7** | **3.8** |
| The same with the hop and the page cache of 8c0a23f | 11.6 | 7.4 to 16 |

So the target of 8 for saves is out of reach with gRPC's hop, and even with plain TLS (8.9).

For a frame of 13 MB, 8c0a23f sends 25 pieces per hop, and asks the link's coordinator for 25 grants. HTTP/2 cuts them into
800 frames of 16 KiB, and each can wake the receiving goroutine. Four chunks in four copies need at most 16 syncs.

A cold shot of 3.12 GB needs 2.71 s at 92% of the link. The target is 3.49 s, which leaves three round trips of 250 ms for
the start. One bandwidth-delay product is 312 MB, and a reader's window was 256 MiB.
