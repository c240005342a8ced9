# A policy's error quoted a hidden row

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security.
- **How it showed:** `SELECT * FROM docs` failed with `22007`, and quoted a hidden row's date in a spelling that only the source
  reads. Barrier views and definers did the same.
- **Cause:** Errors that arose while a policy was computed reached the client whole.
- **Fix:** Where a statement has used another's rights, an error of its data keeps only its code, or becomes `0A000` if the source
  may have none. What the source's own functions raise is left as it is.
- **Test:** `no_error_quotes_a_hidden_value`.
- **Cost:** Such a user is not told which value failed, even a visible one. A superuser is.
