# Saves counted another cluster's bucket

- **Found by:** an independent tester, a model.
- **Symptom:** The owner of the bucket swept the second copies of acknowledged saves.
- **Cause:** Only deletion depended on the stamp.
- **Fix:** A volume uploads chunks and records only after its meta nodes have accepted the bucket's stamp. Once per process is enough, because it
  reads the bucket's address only at its start.
- **Test:** `test/cases/scripts/second_cluster_uses_foreign_bucket.py`.
- **Cost:** A restarted volume needs its meta nodes once before it uploads.
