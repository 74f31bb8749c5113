# A close in a removed directory took 28 s

- **Found by** a tester, a model.
- **Symptom.** Another mount removed the directory of a new, open file. In a healthy cluster its close failed only after 28 s (G9).
- **Cause.** The owner refused with "not found", so the save read its target again. That read took a removed parent for a missing name, and the commit was sent again.
- **Fix.** The read also gets the parent, and fails if that has no link. Renames, links and periodic saves use the same read.
- **Test.** The script.
- **Cost.** One more query in an existing request for each save by name.
