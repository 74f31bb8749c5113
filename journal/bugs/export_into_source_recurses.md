# A copy into its own source never ended

Found by a tester, a model. `export DIR DIR/backup` nested directories until it was killed.

- **Cause.** `import` and `export` had no check of overlap.
- **Fix.** Both refuse a destination at or below the source, also through another mount with the same configuration file.
- **Test.** [export_into_source_recurses.py](../../test/cases/scripts/export_into_source_recurses.py).
- **Cost.** None.
