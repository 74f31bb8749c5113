# Lead: administrative changes are not sent as durable

A model read that `site retire`, `site add` and node states return before a second location has their record. This was only read, not run.

| Change | If its site is lost at once |
| --- | --- |
| `site add` | The command returns only when the new site serves, for which every site has applied the addition. |
| `site retire` | Every survivor has committed the fence, and the command can be repeated. For the last site, [`status` reports the missing checkpoint](status_passes_before_first_checkpoint.md). |
| A node state | The node counts as active again, and `status` reports it if it is down. No file depends on the state. A durable mutation would keep a cut-off site from removing a lost node. |
