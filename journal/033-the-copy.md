# The copy is a large transaction

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [318](318-one-way-to-copy.md), which copies every table in ranges.

**Problem.** A decoder has no store, and PostgreSQL has none that a replica could use.

| Option | Why not |
|---|---|
| Each first replica copies from PostgreSQL | Every replica would need the password, and the source would be read more than once. |
| The decoder builds a store, to seed from | A fourth role in all but name, and its memory. |
| Many transactions, with the catalog last | The sweeper takes committed rows with no definition for a dropped table. |

**Choice.** One large transaction fills new table ids and swaps the catalog. Staging, resuming, relaying and aborting all exist
already, and copied rows lie below every change. A first replica starts from an empty store at the copy's beginning. One that
has tables answers from them until the commit, so a change of schema costs freshness and not availability. The price is a spool
the size of the compressed database, on every node, until retention lets it go.

Readers use a plain `SELECT` over ranges of pages. Its rows come as counted text, as `pgoutput`'s do, so one encoder serves both.

**What failed.** With a tiny `--retain`, a replica with no donor caused two copies. The first guess was that the copy had been
trimmed before the replica asked again, so a copy is now held for five seconds, and for as long as a follower is fetching it.
The test failed again. By our reading, a request had arrived between the copy's end and its sync, and still counted as part of the
old wait. That wait now ends when it asks for a copy.

Under a load full of savepoints, making the slot failed three times in one four-minute run of faults, with "initial slot snapshot
too large". Retrying got through each time. A slot with no exported snapshot would avoid it, but the stream would then have
to be filtered by our own snapshot, and the copy would be no prefix of the commits.

**The client.** `pg_walstream` was the plan for the replication connection, beside `tokio-postgres` for queries. We would have
used only its transport, and TLS and URLs were already in `freshet-connect`. Logging in and framing on top of
`postgres-protocol` take about 250 lines, and serve both kinds of connection.
