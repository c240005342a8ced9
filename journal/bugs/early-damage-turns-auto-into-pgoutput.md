# Damage before the first copy turned `--read auto` into `pgoutput`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** An independent model-run test of the promises.
- **How it showed:** A new decoder had chosen the WAL. Its stream was damaged before the copy began, and it then made a publication, and set tables with no key aside.
- **Cause:** The protections of an emptied stream were taken for a precedent, though they still had the default front end, which nobody had chosen.
- **Fix:** `pgoutput` is a precedent only once its stream has had a copy.
- **Test:** `damage_before_the_first_copy_leaves_the_choice_of_front_end_open` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** None.
