# Open: a site that is cut off during a rename keeps the borrowed file

- **Found by** a model that compared the manual with the [list of promises](../promise-list.md).
- **Symptom.** van is cut off while it renames a file out of lon's directory. lon gets EIO for that file until van returns or is retired (G16, G22).
  The manual had narrowed the promise of a return within 10 s to reachable borrowers. It is restored, and this is a known issue.
- **Cause.** lon has committed the loan, and only van can return it.
- **Why it stays open.** lon receives the same messages whether the loan was lost, as in the script, or van has committed the rename. In the second case a reclaimed
  file would have two owners, whose records do not commute. A fence works for [locks](locks_of_lost_site_never_end.md) only because a holder's late changes still commute.
  Voiding a committed rename needs a two-phase commit or a rollback of van's stream, and neither was built.
- **Test.** The script, expected to fail.
