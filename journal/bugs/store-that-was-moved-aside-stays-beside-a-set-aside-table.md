# A store that was moved aside stayed for good beside a table that is set aside

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of [the fix that moves it](store-that-cannot-be-read-is-deleted-as-damaged.md), before any release had that.
- **How it showed:** With any table set aside, a damaged store stayed in `outdated/`. It kept its room, and values that were excluded later, and nobody was told.
- **Cause:** It might have had the last rows of that table, and was never opened to find out.
- **Fix:** It is opened. It goes if it lacks those rows, and is moved to `kept/` if it has them or does not open.
- **Test:** `beside_a_table_that_is_set_aside_a_store_goes_if_it_lacks_that_and_is_kept_if_it_does_not_open` in `postgres_source/kept_copies/moved_aside.rs`.
- **Cost:** While a table is set aside, a store that does not open waits for a person to remove it.
