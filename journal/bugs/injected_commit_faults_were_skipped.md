# Tests of failed commits lost their injected fault

- **Found by** one failure each of `TestRetryFindsItsOutcomeInAFileThatWasJoinedAndRenamed` and `TestSyncRepeatsASaveWhoseBytesWereNotKept` in CI.
- **Cause.** The fixture was wrong. It injects its fault into one attempt of a commit. A ping that is 400 ms late cancels that attempt, and the client rightly
  sends the commit again, this time without the fault.
- **Fix.** The intercepted attempt is no longer canceled. The assertions are unchanged.
