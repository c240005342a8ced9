# Two new fields made an upgraded decoder copy all tables

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** Format 8's samples, at their first run on later code. No release had the bug.
- **How it showed:** "A change of the catalog does not fit the catalog before it."
- **Cause:** A catalog patch is a splice of bytes, and `Overrides` had gained two fields.
- **Fix:** They are one last field, which is left out while empty.
- **Test:** `the_patches_in_a_samples_log_add_up_to_its_catalog` in `tools/e2e/tests/e2e/formats/behind_postgres.rs`.
- **Cost:** None that was measured.
