# `freshet verify` failed beside many rolled-back savepoints

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a model-run test of [copies beside such a load](first-copy-starves-beside-savepoints.md).
- **How it showed:** "It can give no snapshot beside so many savepoints", for as long as the load ran.
- **Cause:** Only a new slot's snapshot was used, which has no room for them.
- **Fix:** When a slot gives none, an ordinary snapshot is taken. It is used only if the commits that it sees are a prefix of the stream's, and else another is tried.
- **Test:** `tables_are_compared_beside_transactions_that_roll_back_many_savepoints` in `postgres_source/verify.rs`.
- **Cost:** Behind a standby it is still refused, since sharing such a snapshot there can damage tables.
