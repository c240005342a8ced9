# A dump just after a domain was loosened did not restore

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of clients.
- **How it showed:** After `ALTER DOMAIN … DROP CONSTRAINT` and one new row, the dump had the row and the old rule, and loaded none of 100 rows.
- **Cause:** Only [a table's own constraints](dump-has-rows-that-its-constraints-forbid.md) marked the mirror as out of date.
- **Fix:** So do a change of a domain or of its checks, a new label, a constraint that ceases to be valid, and the end of an index with an expression or a predicate. An altered sequence has a new file, which [a dump notices](dump-has-old-rows-and-a-restarted-sequence.md).
- **Test:** `dumps::no_snapshot_has_a_row_beside_a_domain_an_enum_or_an_index_that_forbade_it`.
- **Cost:** Catalog queries wait for the mirror after those changes too.
