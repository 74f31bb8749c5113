# The direct route of a save

On 251 machines the [assembler's path](byte-path.md) saved 27,000 frames a minute of 40,000 ([real-peak.md](real-peak.md)). The volumes of the five receiving sites took in
205 to 244 MB/s each, which is what plain TCP gave them, and an assembler needed 280 to 320 ms to store a chunk. They carry 2.1 bytes per saved byte: the chunk, and then
nine of its fragments. The writers' windows were full of such saves, so a chunk waited 400 ms for its plan.

## Options

| Design | Into the other site's volumes | WAN | Result |
| --- | --- | --- | --- |
| An assembler | 2.13 | 1 | Kept for full or slow links, unequal layouts and pushes |
| Data fragments go to their holders, which pass them to a parity holder | 2.13 | 1 | Counted only: no gain |
| Partial parity along a chain of the holders | 3 | 1 | Counted only |
| **All ten fragments go from holder to holder** | 1.25 | 1.25 | Built |

The coordinator chooses the last only where volumes are scarcer than the link. The link's `bandwidth` must be at least 100 MB/s for each volume of the other site, so that all of them
are assemblers and connected anyway. Its latest grant must have found under 50 ms of queue, in any class. A full link therefore falls back to one byte per byte.

The mount runs a second `stripewriter` for the other site, on peers that it never contacts. So nine of ten fragments suffice there too, and a late one goes to a spare. An assembler needs all eight.

## Checking parity without the chunk

The assembler had encoded each chunk again and compared a digest. Now no volume has the chunk.

| Option | Finds | Cost |
| --- | --- | --- |
| The mount encodes twice | Transient errors only | 0.15 s/GB |
| A sample of the chunks takes the assembler | Lasting errors, later | None |
| A background scrub | All, hours later | Every byte is read again |
| **A linear fingerprint** | Both kinds, before the fragment is stored | 13 GB/s on one core |

Reed-Solomon coding is linear and treats each offset alone, so the XOR of a fragment's runs of 127 bytes commutes with it. (Hendricks, Ganger and Reiter describe such homomorphic fingerprints.)
The mount sends those of the data fragments, 1 KB. Each holder derives the one that its own fragment must have. It is no cryptographic check: two random bit errors cancel once in 1,016 cases. It replaced the
digest on both routes, and with it the second encoding after a failed attempt, because wrong parity is never stored.

## What it gains by itself

42 machines, two sites 140 ms apart with 12 volumes each, and two cores for each receiving volume. 7,500 frames a minute were offered for 15 s, in turn with the parent commit.

| Build | Frames/min | Close p50; p99, s | Bytes into volumes, with reads | Share of `lon`'s chunks on the direct route |
| --- | --- | --- | --- | --- |
| Assembler only | 5,183; the other two runs had not finished their verification after 36 s | 3.4; 10.7 | 3.49 | |
| Direct route | 5,818; 5,717; 6,541 | 1.5; 6.3 and 1.4; 6.5 and 0.7; 1.7 | 2.88; 2.98; 2.64 | 64; 60; 94% |

On one 32-vCPU machine (`bench bytepath --bytes 8GB --duration 4s --mounts 8`, three runs each in turn). The last row in [byte-path.md](byte-path.md#what-each-change-gains) is the same load without this route,
on another host. This build, 40840ba1, also has the later changes to the store and the namespace.

| Build | MB/s | CPU s/GB | Into volumes; WAN | Close p99, ms | Slow: MB/s | Slow: close p99, ms | 250 KB: closed loop, MB/s | The same in overload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 846fced | 1,015; 1,064; 1,033 | 27.0; 26.0; 26.9 | 4.26; 1.00 | 453; 425; 536 | 221; 298; 301 | 3,160; 2,380; 2,000 | 378; 391; 400 | 380; 413; 427 |
| Direct route | 1,504; 1,564; 1,487 | 16.7; 16.3; 17.2 | 2.53; 1.26 | 275; 249; 276 | 1,246; 1,440; 1,310 | 808; 761; 805 | 430; 439; 448 | 451; 474; 497 |

Removing the assembler did not lower close p99 with slow volumes, so a slow assembler was not its cause. It is as long as two of a slow volume's pauses.

**A wrong guess:** a grant that found a queue kept the route off for a second. Hosts pause a link's coordinator, the requests then arrive together, and a third of the chunks took the assembler
although the link was two thirds full. The next grant without a queue now ends that. This change was not measured alone. At full size 77 to 80% of `lon`'s chunks then went directly, on links that were up to 86% full.
