# Cloning chunks

## The problem

Studios publish by copying. With release 0.1.0, `bench copy` shows link traffic of 101% of the frames' size for `cp`,
`shutil.copy2` and rsync, although the second site already has every byte. All three also wait for the WAN once per file.

## The limit

240 frames of 13 MB are 3.1 GB in 960 chunks.

| Design | Bound |
| --- | --- |
| Upload again | 25 s on one link of 1 Gbit/s, 4 s on six |
| Copy inside two sites, two copies each | 12.5 GB of writes: 2 s on six disks of 1 GB/s |
| Write only index entries | Round trips: mkdir at the owner, the clone at the farther holder, the commit's second site, and a final flush. From Seoul, with London's frames, about 240 + 250 + 130 + 130 = 750 ms |

## Options

- **Two files name one chunk.** Not built. A chunk belongs to one inode, whose owner releases it and whose path decides its
  residency. Reference counts across owners would need agreement between sites.
- **A new ID, made by each holder.** Chosen: to the namespace a clone is a saved chunk, so P1, P2, residency and garbage
  collection need no new argument. The client chooses the ID, so that it can discard a clone whose outcome it does not know.

Inside a site, a new ID hashes to other volumes than its source.

- *Link on the source's volumes anyway:* every read would search the site until a rebalance had copied the bytes. Not built.
- *Construct an ID with the same hashes:* XXH64's rounds are invertible, but the length of the volume's name enters its
  initial state, so such a collision holds for one length of name only. Dropped.
- *Draw IDs until one fits:* chosen. Two sites of three volumes need 9 draws on average, and of six, 225. The search stops
  at 4,096 hashes. A larger site, or one with stripes, copies over its LAN, and has more disks to do so. That path was
  tested but not timed.

## What was wrong at first

- Placement keeps an instance at the writer's site, so a copy made at a third site would have fetched everything in the
  background. Such a version now has a holder as its origin.
- Reads from the kernel's page cache never reach the mount, so chunks are also remembered when their file is opened.
- The dev cluster's bucket refused every `CopyObject`, because its size limit was zero, and the upload that followed hid
  that. Only the test that counts link bytes noticed.

## Results

Eight frames of 13 MB, three alternating runs on a loaded machine, `bench copy --frames 8`:

| Tool | Link traffic, 0.1.0 | Cloned | Seconds, 0.1.0 | Cloned |
| --- | --- | --- | --- | --- |
| `cp` | 100.8, 100.9, 100.8% | 0.48, 0.51, 0.42% | 2.83, 2.92, 2.91 | 2.33, 2.47, 2.08 |
| `shutil.copy2` | 101.9, 105.0, 100.9% | 2.14, 0.65, 2.19% | 2.96, 3.05, 2.91 | 2.96, 3.02, 3.26 |
| rsync | 101.0, 101.0, 100.9% | 0.66, 0.74, 1.19% | 3.58, 3.80, 3.72 | 3.44, 3.85, 3.52 |

The counter includes the cluster's own traffic. For 20 frames of 200 KB it fell from 124 to 126% to 23 to 24%, in an
unchanged 4.2 to 4.4 s. Cloning saves a serial tool's bytes, not its time: it still waits two round trips per file, and the
first now goes to the source's other holder, which may be farther than the nearest site.

## The full size

One run of 240 frames of 13 MB on 8 vCPUs showed a wrong guess: that a sequence lies at two sites. A burst spreads its
off-site copies by chunk, over every link and the bucket. A copying site that held one chunk of a file became its origin
and fetched the others: 30% of the bytes in Sofia (6.4 s), 11% in Montreal (2.0 s), 4% in Vancouver (1.8 s) and 10% in
Mumbai (2.9 s). The origin is now a site that has every chunk. At 60 frames that gave at most 0.14% everywhere; 240 were not repeated.

London took 1.8 s and Seoul 2.5 s without any such fetch, against 0.27 and 0.74 s for frames of 200 KB. The likely cause,
not isolated, is the chunks whose second copy is in the bucket: each takes three round trips and a real copy there.

In a second run London's mount ended while the benchmark verified a copy. That machine had 32 GiB for six sites and their
data, and stopped answering, so it probably ran out of memory. Its log was not kept.
