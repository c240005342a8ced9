# A model of copying in ranges

- **Topic:** Behind PostgreSQL

This entry gives a model of the design, the rules that it showed to be needed, and a plan. It was written while every copy
still had one snapshot, which is its "today". [Entry 318](318-one-way-to-copy.md) says what was built.

## The problem

A copy of terabytes under one snapshot holds back `VACUUM` and the slot for hours, and may never end. The design streams from the
first moment, and copies ranges of pages meanwhile, each under its own short snapshot and kept by itself. A row that moves between
two snapshots is then missed, or copied twice. The stream is meant to cover both, since copied rows rank below streamed versions.
That was only reasoned, and a mistake would be silent.

## The model

`crates/translate/tests/ranged_copy/` has a heap of four pages, three clients, a WAL, a standby that lags, a decoder with three
readers, and a replica. A seed draws up to 160 steps. Once the table is whole, the replica is compared with the heap after each step
and each commit. When the steps run out, the copy must end. A failing script is shortened by taking steps out.

```sh
cargo test --release -p freshet-translate --test ranged_copy -- --nocapture   # 20,000 seeds, 2 s
SEEDS=2000000 EXAMPLES=30 cargo test ...                                      # the figures below, 73 s
```

With all 25 rules, none of 2,000,000 seeds fails. Of the copies that made the table whole, 279,408 had copied a key twice with
different rows, 559,728 had read by key, 105,558 had lost a landmark, 51,091 had resumed midway, and 936,292 had one snapshot.

## The rules

Without any one of these, some seed gives a wrong row or one that cannot be put together. Each counterexample is the shortest of
up to 30 that were found, which is no proof that none is shorter. Row A begins on page 0, and B on page 1. A *partial* update leaves a
TOASTed value as before. The design as first written had only the rules marked •.

| Rule | Seed | Without it |
|---|--:|---|
| **Beginning** | | |
| `WaitForEarlierWriters`: no snapshot until the table's writers of that moment have ended | 76 | A's update went to the old id. Its commit is in the WAL, but the snapshot does not see it yet. A stays old |
| `WritersEndWhenSeen`: they end when their locks go, not at their commit's record | 15218 | The same, with the commit streamed after the beginning. Two ranges bring the old A and the new, and nothing ranks above them |
| `WaitForStandby`: read a standby only once it has replayed that far | 1924 | The table is rewritten and begins again. A snapshot from before that sees no rows |
| **The stream** | | |
| `StreamEarlierWriters`: stream what they change after the beginning | 54 | A row's insert is streamed. Its delete, by a writer that was waited for, is not. The insert outranks the copy |
| `StreamWhatRangesSee`: leave out no transaction, unlike today | 46 | A moves beyond the measured pages. A range sees that transaction, so it is left out, and A is lost |
| **Keeping a range** | | |
| • `PassInsertPosition`: the stream has passed a position from after the snapshot | 515 | An asynchronous commit takes A off page 0, which is kept empty. A crash puts A back |
| • `FindLandmark`: the source has a landmark from after the snapshot | 515 | The same, but the crash comes first, and other WAL grows past the position |
| `MarkInSameRun`: both come from the run of the server that gave the snapshot | 588 | A range reads an asynchronous insert. The source crashes, and a new connection leaves a good landmark |
| `ReadEmptyFile`: an empty file has one range too | 2998 | Both rows are deleted and the file is truncated. With no range to wait for, the table is whole and empty before that commit |
| `SaveProgressWithRows`: a range is done in the commit of its rows | 3 | Page 0 is read, and the decoder is killed. A is lost |
| **The file** | | |
| • `CheckFileOfRanges`: begin again if it has changed | 35 | A rewrite comes between a snapshot and its read, which finds nothing |
| `CheckFileOfKeys`: so too for a read by key | 17242 | The same, so B looks deleted and keeps no base |
| `SaveFile`: its number is saved with the progress | 3091 | After a rewrite the decoder restarts, and takes the new file for the one that it had measured |
| **Values "as before"** | | |
| • `RereadPartialRows`: such a key is owed a read | 34 | A partial update takes A beyond the measured pages. It has no base |
| `SaveOwedKeys`: the debt is saved with the commit that makes it | 214 | The same, and the decoder is killed after that commit |
| `OweUntilRangesAreKept`: it grows until the last range is kept, not read | 8475 | The last range is read, and lost in a crash. B moves away before the second try |
| • `OneSnapshotAfterMove`: a `Moved` version makes the table begin again under one snapshot | 12 | In a table keyed by place, a partial update of A commits before its page is read. Nothing has the old place |
| `WatchMovesOfOwedKeys`: after the last range too, if the old key is owed | 87042 | A is owed, changes its key, and a new row takes the old key. The read by key offers **that row's** value as A's base |
| **One snapshot** | | |
| • `OneSnapshotIfCounted`: a counted table needs it | 1 | B is updated before its page is read. The old row's count is -1 |
| `LeaveOutWhatOneSnapshotSees`, as today | 1 | The same |
| `OneSnapshotSeesAllLeftOut`, as today | 8221 | A commit is streamed, and left out, before snapshots see it |
| `MeasureAfterOneSnapshot`: measure the file after it, on its server | 1561 | B moves beyond the measured pages, by a transaction that is left out |
| **The replica** | | |
| `AnswerAfterEveryRange`: ranges commit late and in any order, so the last one proves nothing | 1 | With no write at all, the copy's end is applied while its ranges are overdue |
| `VacuumOnlyWhenWhole`: drop no `Delete` until then | 68 | A is deleted from its place after its range's snapshot. The `Delete` is dropped, and the range brings A back |
| `StageBesideKeptRows`: a staged copy of a key does not replace a kept one | 570 | Page 0 is kept with A. An asynchronous commit moves A to page 1, whose range stages it again. A crash aborts that range, and A is lost |

Three things turned out not to be needed:

- **No order between two copies of a key.** The check fails wherever the choice would matter, and with all the rules it never does.
  Such a key always has a streamed version above, and if that is partial, the copies agree on what it lacks. The store may keep
  either, but must bear two versions of one key at one position, from two transactions.
- **No loop "until all have a base".** A partial version that commits after the last range is kept adds no debt. So one round of reads by key
  ends the copy, however busy the table is. Only committed versions count, so no open job is waited for after the beginning.
- **No second look at the file's length.** Whatever lands beyond the measured pages is streamed.

## Wrong guesses

The model failed three times with every rule that I had thought of.

1. A crash refilled pages that had been cut off before the file was measured. That was the model's fault: `RelationTruncate` flushes the
   WAL first. The design rests on that. I read it in one version's source only, so check the oldest that we support, or leave the last range open-ended.
2. I took "every range has waited for the stream" to mean that the table has. An empty file has no range: `ReadEmptyFile`.
   Batches of small tables will be tempted to skip empty ones.
3. I measured the file on the primary, and read it under one snapshot on the standby, where it was longer.

One more came from reading the store. I had taken a second copy of a key to be harmless, since either may win. But the engine's key is the table,
the row's key and the position (`store/src/layout.rs`), and all copied rows have one position. So **today's store would break `StageBesideKeptRows`.**
That does no harm today, when one transaction copies each table id.

The model also shows a cost. In a table keyed by place, every partial update is a `Moved`, and in any table a single change of key can
be one. So one such row throws away a copy of hours, for one that cannot resume. Reading the *new* key, and filling in the `Moved` version at
its own position, may avoid that. It is untried, and should be tried in the model first.

## What the model leaves out

Changes of schema, `TRUNCATE`, several tables and their switch in one commit, prepared transactions, restores and failovers, a second
TOASTed column, and a file number that is used again. The stream is applied commit by commit, so there is no staging, and no held rows.
A landmark is one record. A HOT update is a move within a page, with no chain. The replica is never killed, and has no segments or indexes.

## The plan

Three people, who share no file. Paths are under `crates/`. The first step, before they part, is to land these types:

- In `types/src/copy.rs` (the store's person): `begin(table)` names no transaction. `begin_range(table, xid)` puts a row of its own in `COPIES`, which
  that range's transaction deletes. `end(table)` is a small commit. A table is whole when it has no row there. Format 7's rows must still decode.
- In `translate/src/copies/mod.rs` (the translator's person): `Work`, which is a range, some keys or a whole table, and `Mark`, which is a position and a landmark.

**The store and the replica**

| File | Change |
|---|---|
| `store/src/snapshot/mod.rs` | `copies` and `is_being_copied` read both kinds of row |
| `store/src/vacuum/mod.rs` | `tables_being_copied` now asks whether one transaction is open, which would be false between two ranges. Go by the rows as of the horizon |
| `store/src/{writer,seal,garbage}.rs`, `segments/`, `vacuum/fold.rs`, `snapshot/columns/`, `indexer/` | Two `Copied` versions of a key give one row, in scans, merges and indexes. For `StageBesideKeptRows`, each range needs its own place beneath the stream's positions (`layout.rs`), or must stay in staged segments until it commits. Write these tests first |
| `store/src/vacuum/segments.rs` | A range's segments are fast with no fold |
| `store/src/store.rs`, `replica/src/{applier.rs,staging/}` | Many overdue commits for one table, also across a restart and in a base backup. No job's commit waits for them |

**The translator**

| File | Change |
|---|---|
| `translate/src/copies/plan.rs`, new | The model's `Attempt`, as a pure state machine. Then let `tests/ranged_copy` drive it, so that the seeds test the product |
| `translate/src/copies/owed.rs`, new | Owed keys, saved with the commits. Past a bound, fall back on one snapshot |
| `translate/src/{catalog,catalog_patch,sequencer}.rs` | `Rows::Copying`, with the file, its pages and the ranges left, patched in each range's commit |
| `translate/src/{codec,transaction,transcoder}.rs`, `wal/rows.rs` | Note each transaction's `Partial` and `Moved` keys for a table that is being copied, less what savepoints take back |
| `translate/src/{tables,snapshot,lib}.rs` | Stream everything during a copy in ranges. Keep `sees` and held rows for one snapshot only. A fresh copy fills hidden ids, and switches in one commit |

**The source**

| File | Change |
|---|---|
| `postgres/src/copy/{mod,reader,guard}.rs` | A pool of readers that take `Work`, each with its own snapshot. Check the file in every query. Then binary, and pipelined |
| `postgres/src/copy/by_key.rs`, new | Reads by key, through the same guard and `as_owner.rs` |
| `postgres/src/history/landmark.rs` | One mark for many ranges. A range takes it only if its reader's connection still answers afterwards, since a crash need not change the postmaster's start time |
| `postgres/src/session/table_copies.rs`, `copy/writers.rs` | Schedule `Work`, put small tables in batches, and drop every range that is not kept at a reconnect |
| `postgres/src/session/{copying,mod}.rs`, `copy/new_slot.rs` | Last: the first copy becomes a copy of each table, and the slot's snapshot goes. Keep the defence against a migration while the slot is made |
| `freshet/tests/e2e/postgres_source/` | Each counterexample above on a real server, and a cut at 90% |

Switch it on for one table's copy first, where today's way stays as the path with one snapshot. The first and fresh copies follow.
