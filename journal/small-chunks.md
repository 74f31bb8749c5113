# Reading a file of many small chunks

## Problem

Each append to a file of over 64 KiB adds a chunk, and a read fetched its chunks one after another. A file of 256 KiB
and 200 appended lines took 33.1, 33.2 and 33.1 s to `cat` at a site 160 ms away (default dev cluster).

## Options

| Option | Result |
| --- | --- |
| Rewrite the tail into one chunk at each close | Not built. An append would become a conditional replacement, which conflicts with other appenders, and existing files would stay slow. |
| A batched read between volumes | Not built. gRPC multiplexes the reads already, and each chunk has another primary volume. |
| Read the chunks of a range concurrently, up to 1,024 | Chosen. |
| Read ahead from the first byte of a fragmented file | Chosen too. Read-ahead otherwise starts after 256 KiB, to spare tile readers, and a file built by appends is no tiled image. |

With both, the same `cat` took 0.23, 0.21 and 0.20 s. The two were not measured apart. `dd bs=512` took 1.1 to 1.2 round
trips of 250 ms, and `tac`, which gets no read-ahead, 5.2.

Three other places counted bytes where the number of chunks matters, or the reverse. `verify` read four chunks at a time and
now reads four ranges of 4 MiB. Placement copied 24 chunks of a file at a time and now up to 256 small ones. Read-ahead
started a fetch for every chunk in 32 MiB, however many, and now stops at 1,024.
