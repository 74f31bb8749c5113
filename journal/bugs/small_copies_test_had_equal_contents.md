# A store test failed once in 256 runs

- **Found by** CI. A tester, a model, repeated it in 7 of 2,600 runs.
- **Symptom.** `TestSmallCopiesShareBlocksAndAreErasedIndividually` found the bytes of a deleted copy.
- **Cause.** The test was wrong. Copies 0 and 500 had one random byte each, and when those were equal the search found the copy that remained.
- **Fix.** The contents are distinct. The lengths and the assertions are the same. Two testers, both models, judged it as strict as before.
