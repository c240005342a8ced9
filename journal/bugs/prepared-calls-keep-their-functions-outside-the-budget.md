# Prepared calls kept their functions outside the budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of clients and tools.
- **How it showed:** 58 idle connections with five statements each took 2,175 MB, of 1,024.
- **Cause:** Each bound call parsed and kept its own copy of the body.
- **Fix:** A node has one copy of each body that is in use, and counts it with the kept plans. One for which there is no room
  lasts only while statements run it.
- **Test:** `prepared_calls_share_their_functions_body`.
- **Cost:** Sessions share the four plans that each of a body's statements keeps.
