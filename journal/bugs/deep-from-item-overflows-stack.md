# A long chain of `UNPIVOT` overflowed the stack, and the node aborted

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** One statement of 122 kB, with 4,900 of them in a subquery, ended a primary or a replica. It needed
  no right to any table.
- **Cause:** `check_tree` measured only expressions. The tree of FROM items was then cloned, by recursion.
- **Fix:** `check_tree` counts FROM items too.
- **Test:** `a_long_chain_of_from_items_is_refused` in `tools/e2e/tests/e2e/runaways.rs`.
- **Cost:** none known.
- **Attack:** Lists of 100,000 values and chains of 990 `OR`s are answered as before. Each enclosing subquery now takes one or two
  of the 1,000 levels, so 998 `OR`s inside two of them are `54001`.
