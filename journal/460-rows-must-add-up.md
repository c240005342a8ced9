# A table's rows must add up

- **Topic:** Behind PostgreSQL

## The problem

A replica's writes are blind, so two rows with one key become one, and a delete of either takes both. The decoder took an
index for a key unless `pg_index` showed that it had been switched off. Four open bugs were ways to hide that trace. And a
new C library breaks an index with no trace at all: in two runs on real processes, a source's 3,779 rows became 2,000, and
after the usual repair a replica had 1,685 of 5,000, for good.

## The rule

A table has the rows that were copied, plus inserts, less deletes. A replica that has folded two rows has fewer. So it keeps
that sum, the *balance*, and counts its rows against it.

| When | Who waits |
|---|---|
| After each copy | The table's readers. The first counts a table of up to 64 MB itself, so no query is refused for that |
| After a change of the key's index, if rows were inserted since the last count | Readers of such a small table. A larger one answers meanwhile |
| After inserts, in turn with other tables, in 2% of a core | Nobody |

A table that does not add up is refused at once, and copied. If it fails again while its index has the same file, that file
has lapsed: the physical WAL then goes by `ctid`, and `pgoutput` sets the table aside until `REINDEX`. A collation whose
version or sorted words have changed makes the file lapse at once, before any row is folded.

## The options

None of the rejected ones was built, so they have arguments and no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who sums small commits | The applier, as it reads them | The decoder, with a row in each frame: more bytes on every link, and right only at a frame's end |
| Who sums a job | The decoder, which knows where each rollback cuts. The sum is the next record after the commit | The stagers: they take runs in any order, and a cut may fall within one |
| Where the balance lies | In ordinary rows, written with each snapshot | A system row: a reader could not count in its own snapshot. The decoder's catalog: a patch for each frame |
| A copy in ranges that was written meanwhile | The source counts it under one snapshot, and the commits which that sees are taken off | The ranges' own rows: a row that moves is read twice or never. A search for equal keys: it misses a pair of which one was deleted |
| Who holds readers back after a copy | Each replica, by itself | The decoder, until a replica reports: with no replica, no copy would end |
| A large table after `REINDEX` | It answers during the count | To refuse it: every `REINDEX CONCURRENTLY` would take it from all replicas at once |
| How the judge learns of a broken index | The session ends, and the next one's judge starts from it | A channel into both the poller and the WAL's feeder, for an event that is rare |
| Where collations are remembered | With each table that has one in its key | In the catalog's own fields: patches of format 9 splice those bytes, and each patch would encode 800 collations |

## What was not deleted

The plan was to delete `judge/lapses.rs`, `following/switches.rs`, `copy/doubted_key.rs` and `check_replaced_indexes`. Each
prevents a form that the count only notices. An index that lacks a row adds up until that key comes again, and the folded row
then shows until the next count. An earlier attempt deleted them, and turned two prevented forms into that. Tables that
format 9 copied have no balance at all. So all four stay, and so do their three false alarms.

## What went wrong

The first build asked for a recount just before the commit that rebuilds an index. One transaction that repeated keys, mended
them and ran `REINDEX` then passed, since the table had had no insert yet. The request now follows the commit.

## What it costs

- A commit: one pass over its changes' headers in the applier, and an addition for each insert or delete. Each snapshot
  writes one more row for each table that had any. This was not measured.
- A large table answers later after a copy. For 2.5 million random keys that was about 2.3 s, in one run of a build with
  little optimisation, on a machine with three times more work than cores.
- A table that is written during its copy in ranges is scanned once more on the source, under one snapshot. That widens
  [an open bug](bugs/busy-tables-copy-holds-one-long-snapshot.md).
- A job's bookmark has 13 bytes more for each savepoint, by arithmetic, and so holds about 50,000 and not 80,000.

## What is left

- [A repeated key is folded until the next count](bugs/repeated-key-is-folded-until-the-next-count.md).
- Rows that `CLUSTER` drops stayed, until [530](530-counting-after-cluster.md).
- A table that format 9 copied has no balance until its next copy or `TRUNCATE`.
- A copy of all tables forgets the collations' former order, and leaves such an index to the count.
