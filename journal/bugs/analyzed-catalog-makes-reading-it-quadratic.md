# Once the source's catalog had been analyzed, reading many new tables took quadratic time

**Fixed** before it was released. It came with [the wider exclusions](../225-what-is-kept-off-stays-off.md).

- **Kind:** Crashes and hangs
- **How it showed:** With 3,700 new partitions of 100 columns, commits stopped for 174 s, where `1c593c10` took 8. The source's backend used 152 processor seconds, against 4.
- **Cause:** `kept-off.sql` made the planner estimate billions of rows, beside which all join orders tied. It then described every table, and searched those rows again for each table that was asked.
- **Fix:** `OFFSET 0` joins the tables that are asked first. On the captured query, with 1,500 partitions, 30.1 s became 1.6.
- **Test:** None in the repository, whose tests assert nothing about speed. An outside case with a deadline found it.
