# A command's portal, or one of a failed transaction, gets other replies than on the source

**Open.**

- **Kind:** Clients and tools
- **Found by:** seeded sequences of protocol messages, compared with the source's replies.
- **How it showed:** In 23 of 400. `SHOW` with a limit of one row completes where the source suspends it, and a second Execute is
  `55000`. After an error, a portal is `34000` where the source says `25P02`, and its name is free again. No row differed.
- **Cause:** `SHOW` runs at once, whatever the limit. A failure drops all portals, and a portal is out of the session's list while
  it runs.
- **What a fix needs:** `SHOW` should hold its rows as `FETCH` does, and a failed transaction should keep its portals' names until
  it ends.
- **Test:** `random_messages_get_the_sources_replies`, in
  [postgres_source/drivers/messages.rs](../crates/freshet/tests/e2e/postgres_source/drivers/messages.rs).
- **Cost:** None.
