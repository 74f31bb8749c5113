# An unlink handed a hard-linked file to a site that was down

- **Found by** an independent tester, a model.
- **Symptom.** A file had a name at lon, van and mum. With van lost, lon removed its name, and changes to mum's then gave EIO (G16).
- **Cause.** The [first fix](own_directory_needs_lost_site.md) for hard links chose the owner of any remaining name.
- **Fix.** The file moves only if all remaining names are at one site. Nobody else then has a name that its loss could block.
- **Test.** The script.
