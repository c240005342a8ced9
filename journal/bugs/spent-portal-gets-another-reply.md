# A command's portal, or one of a failed transaction, gets other replies than on the source

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** seeded sequences of protocol messages, compared with the source's replies.
- **How it showed:** In 23 of 400. `SHOW` with a limit of one row completes where the source suspends it, and a second Execute is
  `55000`. After an error, a portal is `34000` where the source says `25P02`, and its name is free again. No row differed.
- **Cause:** `SHOW` runs at once, whatever the limit. A failure drops all portals, and a portal is out of the session's list while
  it runs.
- **Fix:** A failure leaves each portal its name, and frees its rows and its view. The rollback drops it. A command's portal has a stand-in while it runs.
  `SHOW` stops at a row limit, as does a `FETCH` of just that many rows, and both answer a further Execute with no rows. An Execute that a failed
  transaction refuses no longer closes a cursor that an earlier one has held.
- **Test:** `random_messages_get_the_sources_replies`, in
  [postgres_source/drivers/messages.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/messages.rs), which now excuses no difference. The first attempt failed
  one of its 400 stories: a simple query that a failed transaction refuses must leave the unnamed portal.
- **Cost:** One more entry in a map for each command. By reading, one difference remains, between two errors: a simple query that fails
  before it is planned drops the unnamed portal, which PostgreSQL keeps until the rollback.
