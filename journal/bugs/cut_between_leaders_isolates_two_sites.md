# A cut between two leaders isolated both sites

- **Found by** a tester, a model.
- **Symptom.** With only the route between the leaders of two sites cut, nothing replicated, and a close failed after 28 s (G5).
- **Cause.** [The leader's probe](leader_without_wan_cuts_off_its_site.md) accepted an answer from any remote voter, but only a leader exchanges records.
- **Fix.** Only a leader's answer counts.
- **Test.** The script.
- **Cost.** Both sites may change their leader, where one change would do.
