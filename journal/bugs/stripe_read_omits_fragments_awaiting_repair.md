# A stripe read omitted fragments that awaited repair

- **Found by:** one failure of `TestCorruptFragmentsAreNeverServedAndAreRepaired` on overloaded cores.
- **Symptom:** A read of a stripe with a flipped bit in every fragment found no intact copy.
- **Cause:** By the code, not reproduced: the first attempt skips a holder that is briefly silent, and the search that follows omits fragments known
  to be corrupt, although their other blocks are intact.
- **Fix:** A last attempt reads from the expected holders and waits for silent ones.
- **Test:** That test, which shows it only under load.
- **Cost:** A read of a chunk that the site lacks asks its expected holders twice.
