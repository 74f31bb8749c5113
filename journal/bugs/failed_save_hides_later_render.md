# A failed save hid a later render

- **Found by:** an independent tester, a model.
- **Symptom:** New opens got an old frame for as long as readers overlapped.
- **Cause:** A draft stayed visible, and dirty, until its last reader closed.
- **Fix:** It leaves the table with its last writer, and lookups skip one whose failed save was retried or discarded.
- **Test:** `test/cases/scripts/failed_save_hides_later_render.py`.
- **Cost:** None.
