# A dump had a dropped index beside a row that it refuses

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** One transaction dropped a plain index and wrote a long text. 10 of 12 dumps just afterwards exited 0, and did not restore.
- **Cause:** Only the loss of a unique, partial or computed index marked the mirror as out of date. A plain B-tree forbids entries over 2,704 bytes.
- **Fix:** The loss of any index marks it.
- **Test:** `no_snapshot_has_a_row_beside_a_domain_an_enum_or_an_index_that_forbade_it` in `postgres_source/dumps.rs`.
- **Cost:** Queries of the system tables wait for one reading after any `DROP INDEX`.
