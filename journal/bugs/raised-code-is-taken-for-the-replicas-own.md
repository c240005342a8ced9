# A code that a function raised was taken for the replica's own

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `RAISE … USING ERRCODE = '08006'` closed the connection with no error. `55006` arrived after ten seconds.
- **Cause:** The session and the wait for a table went by the code alone.
- **Fix:** They pass over an error that is the source's.
- **Test:** `a_raised_code_does_not_steer_the_node`.
- **Cost:** None.
