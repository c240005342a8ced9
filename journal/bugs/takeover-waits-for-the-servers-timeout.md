# A takeover waited for the server's timeout if the standby still heard its partner

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test that stopped one thread of the active decoder.
- **How it showed:** Lag reached 3.7 s, where the same fault otherwise cost 2.1 s.
- **Cause:** The standby ended a silent claim only if it had had no frame for 1.25 s either. A decoder that is cut off only from the source goes on sending frames.
- **Fix:** The standby ends any claim that the source has missed for 1.5 s.
- **Test:** `the_standby_ends_the_claim_of_a_decoder_that_it_hears_and_the_source_does_not`, in `postgres_source/signs_of_life.rs`.
