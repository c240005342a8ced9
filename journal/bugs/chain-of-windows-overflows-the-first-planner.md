# A chain of windows overflowed the first planner's stack

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a whole run of the tests. No release had it.
- **How it showed:** A query with 20,000 `WINDOW` definitions, each built on the last, ended the node.
- **Cause:** The row executor [gained `WINDOW`](../850-more-of-a-page-by-row.md), with the reports' recursive lookup of a definition, but without their count of definitions.
- **Fix:** It takes at most 48 definitions and calls in one `SELECT`. Any more are a report's, which has the error.
- **Test:** `a_list_that_would_end_the_node_is_only_an_error` in `server/tests/sql/connections.rs`.
