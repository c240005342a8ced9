# The mirror is read in shards

- **Topic:** Behind PostgreSQL

## The problem

Each change had the whole catalog read and printed again, at about 1.5 ms for a table. At 10,000 tables most queries of the catalog
were refused beside migrations. At 50,000 the first mirror had not arrived after 400 s.

## Options

| Option | Why, or why not |
|---|---|
| Read what the poller has found changed | It knows no comment, trigger or policy, and the WAL's feeder would need its own way. The mirror would no longer be one snapshot |
| Rows by object in the stream | A new format on every replica, and each of 60 catalogs would need a key |
| **Shards by ranges of oids, each with a digest of its rows' versions** | Replicas change nothing, and it is still one snapshot. But each reading scans all versions once: 0.8 to 1.7 s at 50,000 tables on a busy machine |

Only the last was built. A relation begins a shard if the hash of its oid says so, so boundaries need no memory.

## Texts that name other objects

A foreign key prints the name of a table in another shard. Following `pg_depend` from a whole changed shard would soon reach
everything, so each object has a digest too, and the walk begins at those that changed. Four things are not in `pg_depend`:

- A role's name is in any list of rights, so its rename has everything read again.
- A default partition's constraint negates its siblings' bounds.
- A view's digest covers all labels of all enums.
- A grant on a schema changes no text, and would have had all of `public` read. But it looks like a rename that was undone. So it
  costs only the shards of the last reading, which alone can have printed the name in between.

A relation with a row that is too large is dropped by replicas altogether, so the other shards' pages of it must be sent again later.

## The first mirror

The stream took one page for each round of its work, and each round waits for the poller. So pages piled up, and the reading
started over. Pages now go in batches, and a reading that is cut short keeps its finished shards.

## What is still weak

A query waits for the next reading, and not only for the objects that it names. The digests are not stored, so after a restart
of the decoder the whole catalog is read once: 15 s at 10,000 tables, and 100 s at 50,000.
