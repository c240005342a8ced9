# With `pgoutput`, a savepoint that called `pg_switch_wal()` lost most of its rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A savepoint with an id and no record called `pg_switch_wal()` just after another switch, and loaded 50,000 rows. The replica showed the commit with 4,742 of them, on 14 to 19.
- **Cause:** PostgreSQL writes no record for that switch, but takes the savepoint's parent for logged. The sender streamed the savepoint under its own id, and never ended it. The decoder kept that stream open for ever.
- **Fix:** A stream that no reading has listed as a transaction must end before the sender passes the first reading for which it had ended. If not, its tables are copied, and the decoder asks for whole transactions for a while. Until then replicas show no commit that may be its parent's, and its tables remember it for the next session. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `a_savepoint_that_is_streamed_as_a_transaction_shows_with_its_commit` and `such_a_savepoint_is_not_forgotten_when_the_sender_ends_just_past_its_commit` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** Beside a streamed job that was too short for any reading to list, an older transaction's commit shows up to one reading later.
