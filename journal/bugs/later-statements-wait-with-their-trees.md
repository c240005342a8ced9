# A write that waited kept the trees of all the statements after it

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 1,200 clients each sent a text of under 1 kB: a write that had to wait for a lock, and 85 tiny queries. A primary with 256 MB stopped answering, under a cap of 6 GB.
- **Cause:** A short text is parsed whole before any of it runs, and under 1 kB it is not counted. But the shortest statement's tree has tens of kB.
- **Fix:** Every statement is still checked first, but only two trees are kept. The others are made again in their turn (`server/src/session/simple.rs`).
- **Test:** `writes_that_wait_do_not_keep_the_trees_of_the_statements_after_them` in `tools/e2e/tests/e2e/voters/crowds.rs`, which passed the budget without the fix.
- **Peak:** 98 MiB with 300 such clients, of 256 MB (244 MiB).
- **Cost:** From a text's third statement on, each is parsed twice, unless it fits a template.
