# Over a slow link, `source check` failed on a large catalog

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A source had 30,000 columns, and the link stalled as it sent their schemas. `source check` failed at each try. `verify` reads them in the same way, for a table with an opaque type of the source's own.
- **Cause:** Only a process that has lost such an answer [asks for it in parts](slow-link-never-reads-a-large-catalog.md), and a command ended there.
- **Fix:** Both connect again and ask in parts (`source/catalog.rs`).
- **Test:** `so_is_it_by_the_check` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. None is for `verify`.
- **Cost:** Up to two failed tries. The parts have a snapshot each, so during a migration the check may list some tables as they were before it and some as they are after.
