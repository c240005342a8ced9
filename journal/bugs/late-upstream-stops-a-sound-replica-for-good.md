# An upstream that woke on a lost history stopped a sound replica for good

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies.
- **How it showed:** A replica that had been filled after a restore refused every login once its first upstream was resumed.
- **Cause:** The old stream's positions were higher. The replica turned to that upstream, took its refusal for a later session's, and withdrew its own term, which nothing ended.
- **Fix:** An upstream whose term the youngest vouch leaves out no longer counts as ahead. And a withdrawal is lifted once a decoder, asked afterwards, catches up with the source in that very term. Ignoring a refusal that has an older vouch was rejected: a node that has just started has none.
- **Test:** `a_withdrawal_on_such_an_upstreams_word_is_lifted_by_the_decoder`, and the test before it, in `postgres_source/lost_histories.rs`.
- **Cost:** None.
