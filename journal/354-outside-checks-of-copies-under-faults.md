# Outside checks of copies under faults

- **Topic:** Testing

[The outside checks](313-outside-checks-of-indexes-and-the-followed-catalog.md) were repeated with new seeds, apart from the writing of the code. Most runs had ranges of 20 to 64 kB, so that
faults met copies. **They found three new bugs and one slowdown. Two of the bugs are mended.**

## What is promised

The record of each run is held against the eight guarantees: only whole commits, in order, once and soon; bounded memory; no going back;
right or refused; and no harm to the source. The newer promises were checked as follows.

| Promise | Checked |
|---|---|
| Ranges survive faults, and each table answers once it is whole | That answers are right. Not that only unfinished ranges are read again |
| Jobs resume, and an emptied decoder goes on from a replica | That answers are right. Not that the work was spared |
| An outdated store answers until the new one is whole | Yes. It failed at the switch; see below |
| Rights and row security change in commit order | 28,721 questions without faults, and grants under them. Only sequences differed, whose fix came later |
| A new cluster reads the WAL where it can | Runs and cases with `auto` |

## What was found

| Finding | Cause | State at `16d802e9` |
|---|---|---|
| **A read through an index lacked most of its rows** | A fold changed a copied row's position (`6d5be2f0`), so a probe marked it as replaced | Reverted, with a test |
| Two replicas waited 129 s for a fresh copy, and not ten | Each range of any table's copy began the wait again | Mended: 10.2 s. No test |
| **A replica answers `42P01` for a lasting table**, for about 0.1 s as a fresh copy ends. An open session saw the old rows, then no table, then the new rows | By reading: after an empty base backup, `Showing::Hold` holds the empty store. `become_ready` waits for some snapshot, and not for one that has reached its target | **Open**, with no test. Seen in two runs |
| A failover to a server 200 ms away takes 63 s, and took 41 s in 0.1.0 | More round trips in turn. The copy now waits for a second poller to be prepared | **Open** |
| After two losses of commits in 6 s, the second kept copy gives `55006` | It was made while the tables were withdrawn. The first could be read | Open; nothing was missing |

The first was traced by its pattern: the missing entries were those that the statement before had read, under `LIMIT 150`.
Blaming the scan was a wrong guess, and a tight loop of copies and probes did not show it in a minute.

## The runs

Each had 90 s of faults, beside the test suite.

| Build | Seeds | Verdict |
|---|---|---|
| `fc3b5193` | 210304, 210312 to 210314, 210318, 210319, 210402, 210501; built in, 210405 to 210409 | Held |
| | 210315, 210316, 210321, on a shared disk | Failed by lag and timeouts, at a load of 800, with decoders waiting for the disk 85 to 98% of the time. 210321 also met "missing chunk" |
| | The same in memory, to test that cause | Two held. 210316 had the unreadable kept copy |
| | 210502, 210504 | Failed: the late fresh copy |
| | 210301 | Failed: `42P01` |
| | 210317 | Met [the known issue after a restore](bugs/documented-lost-commits-after-restore.md) |
| | 210503 | The same, and then undecided: PostgreSQL's own standby did not start |
| `16d802e9` | 214501, 214502 | Held |
| | 210502 | Failed: `42P01` |
| | 210504, 214503 | Failed: "missing chunk" in a `VACUUM FULL` and a `CLUSTER` on the source |

["Missing chunk"](bugs/copy-can-fail-a-vacuum-full.md) is a known bug of PostgreSQL's. But it came in three of 24 runs, and in none of journal 313's.
One came while a slot was made, and two during or just after a copy. Each range ends a snapshot, so ranges may have made it likelier, and tiny ones most. That was not measured.

A few more runs were stopped to free the machine. The ledger's storm held with the WAL. With `pgoutput` it found the first bug, and held on the last build.

## The scripted cases

With `pgoutput`, 223 of 227 were kept on `fc3b5193`. The distant failover is broken, the growing enum is undecided as in journal 271, and two were stopped.
With `auto`, 171 of 177 were kept. The failover is broken there too, and one was stopped. Four look for a publication, a logical slot or a table that is set
aside for want of a key, and are kept with `pgoutput`. Of the 33 that name their front end, 32 were kept with the WAL too. The other saw no copy after a rewrite.
The three that were stopped were kept on `16d802e9`.

## Reads

About 3,000 counts by an index, pages of groups, and `min` with `max` gave no wrong row; a tenth were refused. Nor did 1,000 questions to a folded table with no key.
`BETWEEN SYMMETRIC`, `IN ((SELECT 4), 7)` and a subquery with no columns give syntax errors, and a comparison with a date past the range of timestamps gives `22008`.

## Changed tests

Two are weaker. `2cde7b92` lets a settled table with no key keep two more versions of each row. `742eaf78` expects a known failure only sometimes, for a
cause that is not proved. `7f143474` took `TZ` out of a new `to_char` case. The others up to `16d802e9` are as strict, as is the simulator's `19757351`.
