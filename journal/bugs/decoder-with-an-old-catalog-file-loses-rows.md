# A decoder with an old catalog file lost every later row of a table

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test.
- **How it showed:** After a crash, `stream/catalog-patches` was as it had been before a `TRUNCATE`. The decoder sent later rows to the table that replicas had dropped, and `WAIT FOR LSN` passed.
- **Cause:** At a start the decoder took the last saved version at or before the end of its commit log. Nothing showed that the log had no later one.
- **Fix:** Each frame's source position has the digest of the catalog that holds after it. Any other at a start is damage, and the decoder takes the stream from its partner or a replica. See [Files that must agree](../710-files-that-must-agree.md).
- **Test:** `a_decoder_loses_no_row_by_the_files_of_its_catalog` in `postgres_source/old_files.rs`.
- **Cost:** 11 bytes a frame. The first start after an upgrade finds no digest, and is not checked.
