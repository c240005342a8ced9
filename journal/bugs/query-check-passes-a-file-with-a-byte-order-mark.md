# `source check --queries` passed over a query after a byte-order mark or a line for psql

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A file began with a mark, or with `\timing`. Its first query, which replicas refuse, was not checked, and the command exited 0.
- **Cause:** The file was cut at semicolons only.
- **Fix:** A mark is skipped. A backslash command ends at its line or at the next backslash, and one that sends the query stands for a semicolon. The query of a `COPY` or `\copy` is checked,
  the rows after `FROM stdin` are skipped, and `\i` is refused. A model-run test of the first fix found those last forms.
- **Test:** `a_file_is_read_as_psql_reads_it` in `postgres_source/query_checks.rs`.
