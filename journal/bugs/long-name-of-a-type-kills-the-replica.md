# A long name of a type overflowed the stack

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `SELECT to_regtype('int' || repeat('[]', 400000))` ended the node with SIGSEGV, for any login. `to_regtype('int[][]')` gave `-`.
- **Cause:** `type_named` called itself for each `[]`, before any check of depth.
- **Fix:** The brackets are stripped in a loop. The other recursions on a value's text were read: those of JSON, JSON paths, arrays, `tsquery`, the
  text parser and patterns all have bounds. Text after a type's name is no longer ignored.
- **Test:** `no_value_grows_or_nests_without_bound`.
- **Cost:** None.
