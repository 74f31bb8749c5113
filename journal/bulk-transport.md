# Moving large frames: transport, rate and copies

## What real TCP showed

Behind the emulator a cold shot arrived at the paced rate. Between two virtual machines 250 ms apart (BBR, MTU 60,000,
capped at 1 Gbit/s) the same 240 frames took 83.8 s: 37 MB/s. `ss` showed two causes.

- About a fifth of the bytes were retransmitted. Plain TCP with 16 or 54 streams, BBR or CUBIC, got about 72 MB/s, so
  the path carried much less than its cap and the configured rate was too high.
- New connections were limited by the receive window for 1 to 2 s each, and each early frame used other new ones.

The comparisons below are single runs on that path, whose speed varied: differences of 10% prove little. One holder, 13 MB frames.

| Transport and rate | 120 frames, new connections | 100 frames, new | 100 frames, second shot | p90 of a forwarded mkdir in the second shot |
| --- | --- | --- | --- | --- |
| 36 TCP connections, 500 Mbit/s | 37.2 s | 34.4 s | 27.9 s | 346 ms |
| 36 QUIC connections, 500 Mbit/s | 100.5 s | | | |
| 18 TCP connections, 500 Mbit/s | | 33.9 s | 25.3 s | 573 ms |
| TCP, 1 Gbit/s (too high) | | 32.7 s | 27.6 s | 748 ms |
| TCP, rate estimated from delay | 33.7 s | 28.1 s | 28.6 s | 294 ms |

Commit 81f5082 has QUIC and the estimate; 6433f0f removes them.

## Pooled TCP against QUIC

gRPC ran over one quic-go stream per connection, with no second layer of TLS. It was 2.7 times slower, with stalls of up
to 20 s, and the reading volumes used 2.5 times the CPU in the first 12 s. The path favors TCP, whose segments were 40
times larger than QUIC's packets, and only one pool size was measured. TCP stays.

Pools were sized for each volume to fill a link alone. Hashing spreads chunks over all volumes, so they are now sized
for the site to fill it twice (first and third rows; the third also has the read path's copies removed).

## A configured rate against an estimate

The estimate started at 100 Mbit/s, doubled per round trip until a probe was 25 ms late, then rose by 3% or backed off.
This was close. It won on new connections, where it found more than the configured 500 Mbit/s, and protected metadata
better than a rate that was too high. It lost on the second shot, and behind the emulator, where the configured rate is
exact: 17.9 s against 15.1 s from two holders (at load averages of 337 and 107, which confounds that pair).
A studio's connections are long-lived and its rates are known, so the configured rate stays. It now backs off
on loss: see [real-tcp.md](real-tcp.md).

## Other changes

| Change | Evidence |
| --- | --- |
| A codec that sends chunk bytes by reference and receives them in place (764c875, 1d7da82) | One copy per hop outside TLS and HTTP/2 framing, instead of four. Its own gain was not measured. A saving volume now spends 41% in system calls (half of it writing to tmpfs), 17% in AES-GCM, 8% copying and 3% in checksums. |
| Frames wait for the upload budget in close, not in writeback (1d7da82) | With 40 writers on one mount and links of 100 Mbit/s, publish p99 was 1.3 s. The suspect was the mount's 64 writeback requests. That run was not repeated. With 4 mounts at 1 Gbit/s there was no difference: 530 and 518 ms. |
| A backlogged pacer makes up for a timer that is up to 25 ms late (d87dd38) | Not measured alone. |

## One workload at a time

Two rows had missed their targets on shared or small machines. Alone on 32 cores (b0cf900, data on tmpfs, with memory
written once beforehand), two holders took 0.583 to 0.585 x instead of 0.591 to 0.682 x, and small files arrived at 913 to
988 a second instead of 379 to 546 on 8 cores. No change was made for either. Three runs of `bench save` in that series
gave no figure: a guessed timeout of 55 s ended each before its report.

## First runs on separate machines

[real-tcp.md](real-tcp.md) follows these up.

- Saving from three machines over five links of 500 Mbit/s reached 28% and 35% of their sum. One volume sent 24 to 39%
  more than its share of the saved bytes, which suggests hedged duplicates. Plain TCP between two machines of that site
  later gave 38 MB/s next to other traffic, so their network is the other suspect.
- A last series ran while several hundred more machines shared the network, and its script restarted sites during
  measurements, so it is void as a benchmark. Cold shots took 247 and 198 s. With 72 writers on five links of
  100 Mbit/s, 47 of 109 closes failed with EIO. Time in a link's queue counts against `save_timeout`, which may be the cause.
