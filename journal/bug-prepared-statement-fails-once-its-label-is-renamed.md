# A prepared statement fails once the label that it names is renamed

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** a prepared `WHERE stage = 'payed'` is `22P02` after the rename. The source answers.
- **Cause:** the statement is bound again from its text.
- **What a fix needs:** keeping the oid that the label had when the statement was prepared. It has not been tried.
- **Test:** `a_prepared_statement_outlasts_the_name_of_its_label` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
