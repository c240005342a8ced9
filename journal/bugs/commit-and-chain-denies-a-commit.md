# `COMMIT AND CHAIN` gave an error for a commit that had taken effect

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** By reading, and then in a test. If the node stopped taking transactions between the commit and the next begin, the client got
  `57P01` or `57P03` in place of `COMMIT`, and might have repeated its work.
- **Cause:** The error of the second half was returned for the whole command.
- **Fix:** The commit is reported once it is durable. The error becomes a warning, and the chained block begins as a failed one, so that no later statement commits by itself.
- **Test:** `a_commit_is_reported_though_no_transaction_can_be_chained_to_it` in `crates/server/tests/sql/durability.rs`.
- **Cost:** none.
