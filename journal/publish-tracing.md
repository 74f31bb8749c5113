# Explaining a slow publish

## Problem

On 306 machines, 13 of 592 publishes took over a second and nothing said why ([many-clients.md](many-clients.md)). A publish is
two mutations, and crosses two mounts and two or three leaders. Each had histograms, but nothing tied their samples to one publish.

## Options

| Option | Verdict |
| --- | --- |
| The OpenTelemetry SDK, with a trace context in calls and records | Not built. Records are hashed and stored, so the context would be a new format. The close and the rename are separate system calls, and the reader gets no message from the publisher, so one publish would still be three traces |
| Timestamps in the record | Not built, for the same format change. It also misses everything after the import |
| The inode and the version as the trace ID | Chosen. Every stage has both already, so no message changes, released mounts are traced at the servers, and a hash of the ID samples alike everywhere |

The price is that spans have no parents: a viewer shows them side by side on one time line. A renamed directory has a trace apart
from the manifest in it, which the benchmark joins.

The exporter is `net/http` and `encoding/json`, so the daemon has no new dependency. One exported request was decoded with the
collector's own `pdata` module, and every field came back. No running collector was tried.

## Cost

A span takes 134 ns (`BenchmarkRecordSpan`, a loaded 32-core machine). A leader records three per rename or inline save, and none for other frames.

## Attribution

Adding up stages is wrong, because they overlap: the close's record is still crossing the WAN while the rename runs. `bench deliver` follows the critical
path instead and gives each instant to one stage, so the columns add up to the latency.

A worker cannot know which publishes will be the slowest overall, so it fetches the spans of all its own, every 5 s. Fetching at the
end would lose everything from a leader that was killed. The last 5 s of such a leader are still lost, and show as `unexplained`.
