# A damaged store

- **Topic:** Operation

**Problem.** RocksDB checks every block, so no damaged row was served. But its error was just an error: a report got
`58030` every time, a compaction or a start halted the replica, and a seed copied the damage to the next node.

**Decision.** Whoever meets damage (a query, a sweep, a compaction) announces it in one place, and the store's owner
waits there. A replica takes a new seed; the primary halts, with RocksDB's words, which name the file. At open, nearly
any error counts as damage: `CURRENT` has no checksum, so a flipped bit in it reads as a missing file.

**Seeds.** These were weighed on paper.

| Option | Verdict |
|---|---|
| The donor checks before it sends | The receiver follows the stream only from the manifest on, so a long check can outlast retention. |
| Only the receiver checks | It would ask the same damaged donor for ever. |
| The receiver complains to the donor | Another request, which decoders must relay. |
| The receiver checks before it adopts; the donor checks itself after sending | **Chosen.** Each reads the store once more. |

So a damaged replica that gives a seed mends itself, and a damaged primary stops.

**Still weak.** Nothing reads cold files on a schedule. Damage there waits for a query, a compaction, a seed or
`freshet verify`.
