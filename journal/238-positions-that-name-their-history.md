# Positions that name their history

- **Topic:** Behind PostgreSQL

**The problem.** Two histories can give out one LSN, so [a wait can pass on the wrong one](bugs/two-restores-meet-by-chance.md).

**Chosen.** `freshet_position()` gives `LSN@id`, with the random id of the term that the LSN lies in. Every node has those ids
already. The LSN is of Freshet's own log even behind PostgreSQL, where it carries a session from one replica to another.
A first design checked only the id. But a decoder goes on in the same log after its source has lost commits, so their terms stay in the
history. A position at or before the latest withdrawal is therefore refused too.

## A position from PostgreSQL itself

| Option | Why not |
|---|---|
| A landmark as the id | The client would have to leave one: 21 transactions for each write |
| The timeline | A restore may keep it |
| The server's start, held against the decoder's | Every restart would void all positions. And a restore that loses WAL but no commit gives out LSNs again that the stream has passed |
| Every wait succeeds only after a probe that began after it | Sound. But a wait for a position that the replica has long had would take a round trip to the decoder and up to a probe's period of 50 ms, and would fail while the decoder restarts. A standby answers at once |

At first none was built. Instead a wait obeyed `max_source_silence`. A replica of the lost history has had no vouch since before the restore,
so a session whose bound is shorter than a restore cannot be misled, and pays nothing for each wait.
That left the default wrong, so [the last option has since been built](bugs/wait-passes-on-a-lost-history.md).
