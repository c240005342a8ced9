# The built-in primary freed an advisory lock before its holder's commit showed

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test.
- **How it showed:** Workers numbered invoices under a lock, and hung up after sending `COMMIT`. 455 invoices had 254 numbers. `DISCARD ALL` behind a commit did the same, and a session left `pg_stat_activity` before its commit showed.
- **Cause:** A session goes on once its commit has a place in the log. Only its replies wait for the sync.
- **Fix:** A session that holds an advisory lock waits at each commit until that is durable. Any session that ends waits so before it gives up its slot.
- **Test:** `voters/parting.rs`, which pauses both followers so that the commit cannot become durable.
- **Cost:** A session that holds such a lock has one commit in flight at a time.
