# A policy left a hard-linked file no location

- **Found by** the tester of limits and residency, a model.
- **Symptom.** The two names of a file were confined to different locations. The policy was accepted, and no site could read or save the file (R8).
- **Cause.** The check of a policy combines only the rules that one path can match.
- **Fix.** `policy apply` evaluates the hard-linked files under new residency rules, and refuses the policy with the names of such a file.
- **Test.** `test/cases/scripts/hard_links_under_conflicting_rules.py`.
- **Cost.** Up to 2 s per `policy apply` with a new residency rule.
- **Not covered.** Files that the check does not reach in that time, and a link that is made concurrently. Such a file keeps its copies, `wait`
  fails, and removing one name makes it readable again.
- **Reproduced since:** [A concurrent link leaves a file no location](concurrent_link_leaves_file_no_location.md).
- **Review of the changed test.** A model that did not write it: stricter. A refusal must name the file.
