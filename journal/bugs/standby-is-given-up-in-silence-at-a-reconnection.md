# A standby that stalled as the decoder reconnected was given up in silence

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises, with both front ends.
- **How it showed:** A standby stalled, the decoder reconnected, and the primary died 0.7 s after five commits. The replica showed them, and the promoted standby lacked them. Nothing was logged.
- **Cause:** A new session had a rule of its own for a host's first answer: it dropped one that failed, took 2 s, or was behind. It asked no primary.
- **Fix:** That rule is gone. A session awaits every host that no earlier one has given up, and gives one up only in the usual way, with its warning ([721](../721-what-counts-as-a-receipt.md)).
- **Test:** `a_new_session_goes_on_waiting_for_a_standby_that_is_silent` in `postgres_source/standbys/receipts.rs`.
- **Cost:** After a start of the decoder, a standby that is silent or far behind holds commits for the patience of 5 s, once.
