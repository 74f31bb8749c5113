# `exec` missed the refusal of a name that its call repeats

Found by a tester, a model, in [an earlier fix](exec_misses_other_refusals.md). A denied `ln work/F comp/F` or `touch comp/comp` passed.

- **Cause.** A missing name was ignored if it could have been an earlier element of the call's paths.
- **Fix.** The name of its directory tells the elements apart.
- **Test.** [exec_misses_refusal_of_repeated_name.py](../../test/cases/scripts/exec_misses_refusal_of_repeated_name.py).
