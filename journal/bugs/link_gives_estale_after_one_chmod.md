# One `chmod` made a later `ln` fail with ESTALE

- **Found by** a tester, a model.
- **Symptom.** `ln ../v1/frame frame` failed after another mount had changed the mode of the working directory (F18, G16).
- **Cause.** The ESTALE that follows a change of permissions went to the LOOKUP of the new name, from which `link` does not restart. The mount hid it only if that name occurred once in the paths.
- **Fix.** A caller whom the new permissions admit [gets no ESTALE](chmod_of_ancestor_detaches_nested_mounts.md). The mount still cannot tell the two lookups apart, which
  matters after an ancestor was moved: that case was not reproduced, and has no script.
- **Test.** The script.
- **Cost.** That of the linked fix.
