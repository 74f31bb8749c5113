# `chmod -R` on another mount made `stat` fail with ESTALE

- **Found by** the manual, which listed it as a limit. A tester, a model, wrote the script.
- **Symptom.** While another mount changed the modes of 30 nested directories, a `stat` below them failed within three calls (F18, G16).
- **Cause.** Each change cost the call one ESTALE, and the kernel repeats a walk only once.
- **Fix.** A caller whom the new permissions admit [gets none](chmod_of_ancestor_detaches_nested_mounts.md).
- **Test.** The script.
- **Cost.** That of the linked fix.
