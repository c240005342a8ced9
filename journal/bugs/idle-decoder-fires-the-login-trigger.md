# An idle decoder fires the source's login trigger every second

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Run `ALTER ROLE … SET event_triggers = off` for the decoder's user.
- **Found by:** an independent model-run test.
- **How it showed:** A trigger that records logins wrote a row each second, and more during waits.
- **Cause:** The decoder logs in to see whether the source's address has moved.
- **A fix to try:** Keep that check, but stop before the session begins.
- **Test:** `an_idle_decoder_does_not_keep_firing_the_login_trigger` in `postgres_source/source_upkeep.rs`, which is expected to fail.
