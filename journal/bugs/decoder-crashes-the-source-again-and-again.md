# The decoder made its source crash again and again

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an outside case on real processes.
- **How it showed:** The source crashed 50 to 57 times in 20 s.
- **Cause:** PostgreSQL's sender has a segmentation fault at a row of a half-detached partition, and a dead sender was started again at once.
- **Fix:** [A brake](../471-a-brake-on-a-sender-that-crashes.md) gives up the slot after two crashes, and that kind of publication is refused.
- **Test:** `sender_crashes::a_sender_that_has_crashed_twice_is_not_started_there_again`.
- **Cost:** One query at each start of a logical sender.
