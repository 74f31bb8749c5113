# `sync` trusted a stale symbolic link

Found by a tester, a model. At a cut-off site, `sync` and `verify` passed on a `latest` link that another site had redirected.

- **Cause.** Only the final inode and its own ancestors were checked.
- **Fix.** The commands and `Client.Sync` sync each link on the way, and resolve the path again after each step. A link's owner counts as an ancestor's. Requiring it always was dropped: one link in the root would stop every farm while its owner is down.
- **Test.** [sync_trusts_stale_symlink.py](../../test/cases/scripts/sync_trusts_stale_symlink.py).
- **Cost.** One WAN round trip for each link.
