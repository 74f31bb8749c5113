# A leader that was starved of CPU delayed every publish (partly open)

- **Found by** the [run on a thousand machines](../thousand-machines.md). A model wrote the script.
- **Symptom.** With a leader that ran for 10 ms in every 610, the longest publish took 8.5 s (B3, G5).
- **Cause.** Each stall was shorter than the election timeout, which late messages had raised. Leadership moved only for a disk or a WAN route.
- **Fix.** Each meta node measures the share of its ticks that it runs. A leader below 45% passes its role to a voter with at least 60%, and twice its own.
  One stall of any length is not enough. A node that has handed over is no successor for a minute, so a load that starves every leader moves the role at
  most once per voter in that time. The longest publish then took 0.6 to 3.5 s in 14 runs.
- **Tests.** `starved_leader_keeps_its_role.py` and `TestTickMeter`.
- **Cost.** A field of the Raft health message. A node of an earlier release does not send it, and is no successor.
- **Open.** In three other runs, side by side at a load average of up to 730 on 32 cores, it took 12 to 16 s. The cause was not traced; probably no voter had the CPU to take over.
  The script of this name passed wherever CPU was spare, so it now also lets the followers run for only a third of the time. The longest publish then took 9.1 s. Its arguments select other slow and dead nodes.
- **Later runs.** One each, on four cores: the longest publish took 2.3 s with a starved leader, 1.0 s with its disk stalled, and 0.3 s with a dead volume at a striped site.
  On two cores it took 0.8 s with the leader's disk stalled, 1.7 s with a follower's, and 1.2 s with a slow one. So the manual no longer excuses a stalled disk.
