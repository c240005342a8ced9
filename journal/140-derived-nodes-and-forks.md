# Decoders and replicas that count for nothing, and how they tell a fork

- **Topic:** Losing the primary

**Problem.** With Raft among the voters, decoders and replicas no longer hold a copy that counts. Custody, fences, admission,
confirmations, vouching, witnesses and salvage could go. Three questions were left: which voter a decoder reads, how a
follower tells that the log has forked, and when a replica may delete its store. The old answers to the last two were known to
be wrong. A fork was noticed only by a node *below* the next epoch's start, so one that was gigabytes ahead passed for fresh
and later spliced the two logs. And a replica deleted its store before it had asked for the next, and once took an older one.

## Which voter to read

| Option | Why not |
|---|---|
| The next on the list, after 1.5 s of silence | While there is no leader every voter is silent, so it walks on to the dead one, and waits there again. It would also stay with a slow follower for ever. |
| Only the leader | A decoder that is cut off from the leader alone would stall, though the log is within reach. |
| The replica's machine for choosing upstreams | It follows a list's order, and knows nothing of a leader. Only the leader paces large writers for its decoders. |
| **Watch them all, ten times a second** | Chosen. Read the leader; else the furthest follower. |

The decoder refills only when the leader, and every voter that has anything new, has trimmed the log that it needs.

## Telling a fork

Each term's first record has a random id. Stores and streams keep the last 1,024 terms, as PostgreSQL keeps a timeline history.

| Option | Why not |
|---|---|
| Positions jump at each term, as they did | A voter on an old disk makes the same jump. |
| Send the whole history with each answer | Up to 14 kB, twenty times a second for each replica whose sessions bound their staleness. |
| **Present the tip: a position and its term** | Chosen. Whichever node is further can decide, so an upstream waits until it has reached the tip before it sends anything. |

An upstream's refusal does not say which of the two is on the lost history, so it stops nobody. A follower stops only when the
primary's position, confirmed by a quorum, lacks its tip. It asks whenever its log has stood still for a second, and goes on
asking, so it resumes if the right disk comes back. Stopping for good would have made one mistaken start cost every replica a restart.

A replica writes commits before it publishes them, and its stream is synced apart from its store. After a power cut the store
may so hold commits that neither `applied` nor the stream knows of. It now notes how far it is about to write, with one small row
for each batch, and presents that as its tip.

Two guesses were wrong, and the simulator showed both. I let the bulk lane skip the wait for the tip, since a chunk of another
history fails the checksum in its commit; but the replica then took itself for damaged, and gave up the very store that it should
have kept. And checking each lane when it opens is not enough: a replica runs two commit lanes for a while after it changes upstream,
and took records from both histories in turn. Each lane now carries its own tip, which is compared whenever another has overtaken it.

## Deleting a store

The old store stays until the new one is whole, and a base backup that is no newer, or of another history, is refused. The price is
room for two stores; without it the replica waits for a person. A damaged store is still given up when the next begins to arrive.
