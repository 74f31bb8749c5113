# Open: calls failed when no fault permitted it

- **Found by** the six-site run of `bench faults --faults 500 --seed 3` at f62e86c, on 20 cores of a machine whose other cores were overloaded.
- **Symptom.** Six saves and retries failed outside the faults that excuse them (G16). Three of the five that the report prints name a catch-up of about
  3,000 records, and the other two are closes at that site in the same second. One read in an outage succeeded after 10.28 s, against the bound of 10 s.
  The run found no lost data and no wrong answer.
- **Cause.** Not traced. The catch-up may have outlasted the checker's allowance because of the load.
  The two closes may have been [the isolation at the start of a round](saves_fail_as_catch_up_ends.md), which is fixed. The three other calls and the read cannot:
  that message comes from a change for another owner, which fails until the catch-up has ended.
- **Fix.** None has been tried.
- **Test.** None is small enough for CI. At b6b428fa the same command passed, with 32 cores to itself. It was not repeated on an overloaded machine.
