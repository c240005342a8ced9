# Behind dozens of tables with a huge enum, a second decoder could never stand by

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With 45 tables that each had a column of an enum of 20,000 random labels, the standby said for ever that "a message failed
  its checksum". When the active decoder was killed, all tables were copied afresh. No row was wrong.
- **Cause:** A standby begins from its partner's whole catalog, which came in one message, of 32 MB at most. Each table has
  [its own copy of the labels](many-large-definitions-kill-the-decoder.md).
- **Fix:** The catalog comes in pieces of 1 MB (`node/partner.rs`).
- **Test:** `a_second_decoder_stands_by_behind_many_tables_of_a_huge_enum` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`.
- **Cost:** Protocol 6 has one more message, `CatalogPiece`, and its sample. Both decoders still hold the packed catalog whole while it is sent.
