# Open: closes wait again for an outage after a site's voters have restarted

- **Found by** a model, in the [promise checks](../promise-checks.md), in one run.
- **Symptom.** During the cut of `mum`, the three voters of `lon` restarted in turn, the last after 35 s. Closes at `lon` in directories of `mum` then waited until 28 s after that restart, instead of failing at once (G9). None exceeded `save_timeout`.
- **Cause.** Inferred from the times, not traced: a voter that started during the outage does not know when it began, and counts from its election.
- **Fix.** None has been tried.
