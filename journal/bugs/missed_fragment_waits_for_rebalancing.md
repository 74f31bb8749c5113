# A stripe's missed fragment waited for up to 6 hours

- **Found by** an independent tester, a model, as a lead.
- **Symptom.** If one holder failed to store its fragment but kept answering, the stripe survived one machine instead of two until the next
  rebalancing pass.
- **Cause.** A save needs all fragments but one, and ignored the result of the last. Only a change of the site's volumes starts a pass early.
- **Fix.** The volume that coded the chunk rebuilds that fragment, under the writer's stamp, every 10 s until it is stored.
- **Test.** `TestFragmentThatASaveMissedIsRebuiltWithoutRebalancing`.
- **Not covered.** More than 16,384 such fragments per volume, and a holder that stays full, still wait for the pass.
