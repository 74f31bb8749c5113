# A repeated copy succeeded without being durable

Found by a tester, a model. At a cut-off site the second `shotfs cp` exited with 0, and the copy was lost with the site.

- **Cause.** The flush was skipped if this run had changed nothing.
- **Fix.** `cp`, `Client.Copy`, `Client.RemoveAll` of a missing name and `restore --at` always end with the flush. The script covers only `cp`.
- **Test.** [repeated_cp_succeeds_without_durability.py](../../test/cases/scripts/repeated_cp_succeeds_without_durability.py).
- **Cost.** One more WAN round trip for each call.
