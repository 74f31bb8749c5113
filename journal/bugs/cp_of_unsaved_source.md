# Lead: `shotfs cp` of a source with unsaved changes

A tester, a model, reported that it copies the old version, or says "inode does not exist". The code confirms both: a copy opens the last
saved version. That is one whole version, and what every other mount reads, so it stays and the manual now says it. Copying the draft would
publish half a frame, and a refusal would fail every tree with an open log. The error for a file that was never saved now gives that reason.
Nothing was run for this lead.
