# Bulk DDL that has many tables judged again at each commit stalls replicas for half a minute

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Make such changes in few transactions.
- **Found by:** an independent model-run test of the operator's tools, with large catalogs.
- **How it showed:** The next small commit took 22 to over 45 s to show after each of these: 3,000 commits of `CREATE TABLE …
  INHERITS`, 100 of `GRANT … ON ALL TABLES` over 2,000 tables, and 60 of `ADD COLUMN` on 1,000 partitions. The source took
  2 to 15 s, and the decoder 32 to 47 s of CPU.
- **Cause:** Each commit has every table that it bears on judged again, and a parent with all its children. In a profile of
  the first shape, 85% of the decoder's time was in `Judging::table`, mostly to unpack the children's catalog rows. The other
  two were not profiled. [The watch for floods](new-roles-stall-replicas-for-minutes.md) weighs only the bytes that are
  sent, and these send few.
- **What a fix needs:** That watch must count the tables that are judged too, or a parent's judgement must keep what it knows
  of unchanged children. Neither has been tried. A limit on time alone would end sessions on any busy machine, and each of
  those can cost copies.
- **Test:** `growing_catalogs::a_thousand_new_children_are_taken_in_bulk`. It is an expected failure.
- **Cost:** Delay. No answer is wrong.
