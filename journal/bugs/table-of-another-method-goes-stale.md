# With `pgoutput`, a table of another access method went stale, or refused inserts on the source

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an outside case on real processes.
- **How it showed:** After `SET ACCESS METHOD`, replicas answered from the old rows. Citus refused inserts into a columnar table that the decoder had published.
- **Cause:** The access method was checked only for the physical WAL, so `--read auto` even chose `pgoutput` for it.
- **Fix:** Any method but `heap` sets its table aside with either front end, and such a table is not published.
- **Test:** `extensions::a_table_of_another_access_method_is_never_published_and_chooses_no_front_end`.
- **Cost:** A method that only wraps the heap is refused too.
