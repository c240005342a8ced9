# A second decoder behind PostgreSQL

- **Topic:** Behind PostgreSQL

**Problem.** A slot has one reader, and lets go of whatever that confirms. So the decoder's disk was the only copy of those
commits, and losing its machine cost a copy of the whole source, with every replica starting from nothing.

| Option | Why not |
|---|---|
| A slot for each decoder | The source decodes twice. And the two give the same commit different positions, so a replica could not move between them. |
| The decoders elect a leader | Two cannot outvote each other. And the source would still decide who gets the slot. |
| The standby ends the other's connection when it seems dead | Two decoders that are cut off only from each other would do so in turn, for ever. |
| **Whoever holds the slot is active; the source ends a silent one** | Chosen. |

Only the last was built. With a partner, a decoder sets its own `wal_sender_timeout` to 3 s. The standby follows the
active one's stream, and whenever it cannot, asks for the slot.

**No answer depends on the two agreeing.** A session's positions lie beyond all earlier ones ([30](030-positions-behind-postgresql.md)),
provided that a decoder raises its limit only while it holds the slot, which is now checked. Its first record says where the
log before it ended, and a node that holds more starts over. All the rest is there to make that rare:

- **A frame reaches replicas and the slot only once the standby has synced it,** with the rows of whatever it commits.
  Without that, the active one could die between a job's commit and its last chunk. Replicas would hold a commit whose rows
  nobody has.
- **After a second, the active one goes on alone,** but only while the source has said within 1.5 s that the slot is still
  its own. The prober asks that anyway, twenty times a second.
- **Whoever takes the slot first fetches what its partner or any replica holds beyond its own log.** That also spares a lone
  decoder a copy when it starts on an old disk.

At first a decoder that found the slot past its log, and its partner silent, waited 30 s with the slot in hand. But that
partner may be well, and only reconnecting: a standby that could reach nothing but the source would have locked it out, and then
copied everything. It now lets go between its attempts.

A test on a busy machine found another hole. A decoder with an empty disk offered its new, empty stream while it waited for its
partner. It told a replica five times that it was too far behind, and the replica threw its store away. Now a stream is offered
only once a session could go on from it.

Two more came from faults that overlapped. A decoder that was still opening its files told its partner that it had none, and
the partner, which was empty, copied the source. And one on an old disk, whose log ended on a branch that nobody else had,
went on from there after a crash of the source had put the slot back, though it had seen that the replicas were further. The
first now says nothing until it has looked, and the second makes way.

Our first plan, while the standby is away, was to release a frame only once the slot was confirmed past it, so that a
returning standby could tell that it was behind. We dropped it on paper. It adds a report and a probe, some 100 ms, to every
commit. And it does not tell: heartbeats, a copy's rows and a table's state move our stream and not the slot, and the source
forgets confirmations in a crash. Asking the replicas tells in every case in which they could be served.

**The catalog travels in the stream.** To go on, a decoder needs the source position and its own record of the tables. Sending
that record between the two decoders would have been simpler, but then nothing could be fetched from a replica across a change
of schema. So the source position that ends a frame carries a splice of the record's bytes, with a checksum.

**Price.** A commit waits for a second sync and a round trip. A takeover is a reconnect, so the source sends every open job
again, and small commits wait for that. And a decoder that stalls for 3 s is made to reconnect, even if its standby is down.

**Measured.** On separate machines, at 10,000 transactions a second, destroying the active decoder cost 4.3 s of lag. With a
job 35 s old it cost 12.6 s and 11.9 s. So the wait for the slot is the smaller part, and a shorter timeout would gain little.
[The guide](../docs/recover.md#a-decoder-is-lost) has the setting.

**Not covered.** Before a session streams, as during the first copy, only TCP's keepalives end it. A decoder that is paused
just then keeps the slot until it is resumed or killed.
