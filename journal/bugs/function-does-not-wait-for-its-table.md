# A short query did not wait for its function's table

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the promises.
- **How it showed:** `SELECT look(1)` failed at once with `55006`, while the table that the function reads was being copied.
- **Cause:** A query that runs from a template started again only if it read partitions.
- **Fix:** It also does if it calls one of the source's functions.
- **Test:** `a_short_query_waits_for_what_its_function_reads`.
- **Cost:** None.
