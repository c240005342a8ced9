# Only a view that was printed alone gave way to a migration

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** a failure by chance of its test, in CI.
- **How it showed:** `views::a_view_that_is_slow_to_print_gives_way_to_a_migration` waited for ever for the view to be printed alone.
- **Cause:** By reading. A view is printed alone only once a statement of its batch has taken a second. On a fast core none did, and the batch kept its locks for several such statements with nobody watching. The test also had no way out if it missed a printing.
- **Fix:** Batches give way too. The test takes any printing, and alters the view again if it has seen none.
- **Test:** That one.
- **Cost:** A batch that takes over 250 ms opens a second connection.
