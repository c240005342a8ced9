# A table that takes an excluded name and gives it up again, unseen by any decoder, is replicated

**Open.**

- **Kind:** Security
- **Found by:** Reading, while [renamed tables](bug-excluded-table-flows-once-renamed.md) were mended.
- **How it showed:** With `--exclude audit`, that table is rotated twice while the decoder is down. The first old table stays excluded. The second is replicated.
- **Cause:** A decoder that starts reads the catalog as it is then, and so does one that polls. Nothing there shows a table's earlier names, or the parent of a partition that has been detached.
- **What a fix needs:** The catalog's history from the slot's position on. The physical WAL has it, but its records can be read only from the catalog's pages as they were. `pgoutput` has none of it. Until then, name the later table in `--exclude` too before the decoder starts.
- **Test:** `a_table_that_has_had_an_excluded_name_only_while_no_decoder_ran_stays_excluded` in `crates/freshet/tests/e2e/postgres_source/lasting_exclusions.rs` is expected to fail.
- **Cost:** None so far.
