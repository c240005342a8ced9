# A prepared statement fails once the label that it names is renamed

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** a prepared `WHERE stage = 'payed'` is `22P02` after the rename. The source answers.
- **Cause:** the statement is bound again from its text.
- **Fix:** A name that no label has any more means the label that it meant when the statement was prepared. Such a plan is not shared, so the same text is
  `22P02` when it is parsed afresh. A name that has passed to another label is still refused.
- **Test:** `a_prepared_statement_outlasts_the_name_of_its_label` in `tools/e2e/tests/e2e/postgres_source/edges.rs`.
- **Cost:** Such a statement that returns or takes an enum is planned at each execution. The source fails once anything makes it plan again, and a replica goes on answering.
  A former name within an array's literal is still `22P02`.
