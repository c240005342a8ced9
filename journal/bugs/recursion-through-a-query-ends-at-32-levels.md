# A recursion of 33 reports was called endless

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A tree 40 deep gave `54001`, the source's error for a recursion that does not end.
- **Cause:** Each nested report has a thread, so their number is bounded.
- **Fix:** The bound stays. It is `0A000`, says what it is, and is in the manual.
- **Test:** `what_a_replica_lacks_is_not_blamed_on_the_function`.
- **Cost:** None.
