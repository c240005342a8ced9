# A change of `lc_monetary` left old rows as they were

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** After `ALTER DATABASE SET lc_monetary`, old rows said `$5.00` and new ones `£5.00`, for good. In a table with no key, a delete
  then missed its row.
- **Cause:** A `money` value is stored as the source printed it, and each of the decoder's connections took the setting of its moment.
- **Fix:** The schema of a table that has `money`, even within another type, names the locale. The sender and each copy are held to it, so a reload
  of the server's files does not reach them either. A new default ends the session, and the next one copies those tables (`source/currency.rs`).
- **Test:** `money_follows_a_change_of_lc_monetary` in `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. Without the fix the old rows
  never came to say pounds.
- **Cost:** a reconnect, and a copy of those tables. As with the other defaults, replicas hear of the change up to a second later. One more small query at each login.
