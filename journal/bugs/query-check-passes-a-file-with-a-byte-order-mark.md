# `source check --queries` passed over a query after a byte-order mark or a line for psql

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A file began with a mark, or with `\timing`. Its first query, which replicas refuse, was not checked, and the command exited 0.
- **Cause:** The file was cut at semicolons only.
- **Fix:** A mark is skipped. A backslash command ends at its line, and one that sends the query stands for a semicolon.
- **Test:** `a_file_is_read_as_psql_reads_it` in `postgres_source/query_checks.rs`.
