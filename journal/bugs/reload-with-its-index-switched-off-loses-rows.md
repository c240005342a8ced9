# Rows were lost if one transaction truncated or altered a table, and loaded repeated keys with its index switched off by hand

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** A transaction truncated, cleared `indisready`, loaded 100 keys twice and set the flag again. The
  replica folded those rows.
- **Cause:** The table was copied, but its index still counted as a key. `lapsed_among` took a row of `pg_class` by the same
  transaction for a sign of `REINDEX`, or of a change of the replica identity. And a decoder that polled took the rows of
  such a reload from the WAL, in place of a copy, if a later transaction had rebuilt the index.
- **Fix:** The follower of the catalog remembers each file that an open transaction has had switched off
  (`following/switches.rs`), also in a table that it has created. A decoder that polls orders one transaction's catalog rows
  by their `cmin`: `REINDEX` writes the row of `pg_index` at most one command after the new file, and `REPLICA IDENTITY`
  writes two rows in one command. It had been thought that such a decoder cannot know. What it still cannot is in
  [another bug](index-switched-off-and-replaced-unseen-loses-rows.md).
- **Test:** `wal::unenforced_keys::one_transaction_truncates_and_loads_with_its_index_switched_off`,
  `other_commands_of_its_transaction_do_not_hide_a_switch` and `a_reload_with_its_index_switched_off_lies_between_two_readings`.
- **Cost:** To a decoder that polls, `CLUSTER` and `SET WITHOUT CLUSTER` in one transaction look like such a load. That
  costs a copy, as before. With the physical WAL the table's rows are then known by their places until `REINDEX`, and with
  `pgoutput` [the copy checks the index](plain-ddl-is-taken-for-a-switched-off-index.md).
