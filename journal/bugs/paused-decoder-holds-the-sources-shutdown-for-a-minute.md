# A paused decoder held the source's shutdown for a minute

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the core.
- **How it showed:** With `wal_sender_timeout = 5s`, a fast shutdown took 60 s.
- **Cause:** Each of our sessions set that timeout to a minute, even where the server's was shorter.
- **Fix:** The server's own is kept, down to five seconds.
- **Test:** `what_the_source_pays::the_sender_of_a_paused_decoder_ends_at_the_servers_own_timeout`.
- **Cost:** On such a server, a decoder that is silent for that long must connect again.
