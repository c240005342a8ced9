# A view renamed the keys of its JSON

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** JSON of `SELECT *` over a join had the extra key `id_1`.
- **Cause:** The source prints made-up aliases for columns of one name, and goes on using the real names.
- **Fix:** A printed text is refused if it uses a whole row whose list of aliases has one that may be made up.
- **Test:** `a_row_has_the_sources_fields`.
- **Cost:** Such a view, policy or body is `0A000` until its columns have names of their own.
