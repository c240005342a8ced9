# Outside checks of the first fixes after 0.1.0

- **Topic:** Testing

**Problem.** Connections, roles, exclusions, the proof of history and the disk format all changed after the release. So someone who had
written none of it repeated [the check from outside](083-checking-every-promise.md) on `67308b91`, with new seeds.

**No node gave a wrong answer or lost an acknowledged commit.** The checks found one regression, one older bug, and a limit on kept copies that was too low.
They shared 32 cores at a load of 100 to 400, so times are rough. Each run had only 90 s of rounds, which is one or two behind PostgreSQL.

## What is promised

The eight promises and their limits were compared with those of `1c593c10`. Only promise 6 is weaker, on purpose: behind PostgreSQL a replica
stops answering after five minutes with no word of the source. Promise 2's limit on the order of concurrent commits moved in from another page.
Two details are no longer written down: that a cut-off leader stops calling itself read-write within 2 s, which still held here, and that
a statement which fits in memory never puts off one that waits.

| New promise | How it was checked | Result |
|---|---|---|
| Past the bound on silence, queries and `/health` fail | 18 silences of 17 s, of five kinds, with a bound of 10 s | Held in 3,155 requests |
| Within the bound, or with none, a replica answers | The same silences | Held in 13,999 |
| A bound role reads nothing that it is denied, and all that it is granted | 17 queries, checked on the source first, through all faults | Held in 9,529 and 3,968 |
| A `REVOKE` counts within seconds, and a dropped role stays refused | From 10 s later; the first only while no fault lasts | Held in 60 and 3,795 |
| Another database's name is refused | Through all faults | Held in 5,409 |
| Lost commits that a replica showed are in a kept copy | Each copy is read whole with `--salvage` | **Held in one run, failed in two** |
| Exclusions hold through row types, and side connections stay alive or reconnect | Scripted cases; the decoder's sessions are also killed at random | Held, in those forms only |
| Directories of format 7 open whole | Not checked here; see [242](242-the-order-of-an-upgrade.md) | |

The judge caught all of 22 lies that were put into a clean record, 7 of them about the new promises.

## Recorded runs

Runs marked * also check the new promises. The load average is at the start and at the end.

| Source | Faults | Seed | Load | Injected | Commits | Verdict |
|---|---|---|---|---|---|---|
| 15, `pgoutput` | All, two decoders | 26501 | 129, 309 | 7 | 16,208 | Held |
| 15, `wal` | The same | 26502 | 129, 331 | 15 | 15,156 | **No answer 120 s after the last fault** |
| 18, `pgoutput` | The same | 26503 | 129, 327 | 10 | 14,444 | Held |
| 18, `wal` | The same | 26504 | 331, 144 | 27 | 7,630 | Held |
| Built in, one voter | All | 26505 | 327, 129 | 15 | 13,860 | Held |
| Three voters, larger jobs | All | 26506 | 309, 130 | 14 | 13,569 | Held |
| Five voters, TLS | All | 26507 | 144, 197 | 17 | 9,094 | Held |
| Three voters, tiny files | Power and disks | 26508 | 129, 221 | 28 | 2,943 | Held |
| Five voters | Links, changes of voters | 26509 | 130, 208 | 10 | 6,717 | Held |
| 300 large transactions, least memory | Kills, power, disks | 26510 | 221, 157 | 14 | 9,435 | Held |
| 15, `pgoutput` * | Gentle | 26511 | 208, 177 | 22 | 8,080 | Held |
| 15, `wal` * | Gentle | 26512 | 197, 162 | 25 | 8,501 | Held |
| 18, `pgoutput` * | Gentle | 26513 | 177, 130 | 27 | 9,724 | Held |
| 18, `wal` * | Gentle | 26514 | 162, 130 | 23 | 9,647 | Held |
| 15, `wal` * | All, two decoders | 26515 | 157, 147 | 33 | 11,340 | Held |
| 18, `pgoutput` * | The same | 26516 | 130, 184 | 26 | 12,426 | Held |
| 15, `pgoutput` * | Restores, lossy failovers | 26517 | 270, 190 | 19 | 8,166 | **A kept copy went.** 3 reads met [a known issue](bugs/documented-lost-commits-after-restore.md) |
| 18, `wal` * | The same, and decoders' disks | 26518 | 270, 190 | 17 | 8,097 | **Kept copies went** |
| 18, `pgoutput` * | Failovers, killed sessions | 26519 | 270, 197 | 21 | 8,717 | Held |
| Three voters | Full disks, cut-off voters | 26520 | 197, 129 | 24 | 17,118 | Held |

## Scripted cases

Each of 227 cases shows one earlier bug on real processes. All 26 that `1c593c10` fails now pass. Of the 201 that it passes, four did not:

| Case | Verdict | Why |
|---|---|---|
| A catalog of 3,700 partitions | Failed | The regression below |
| The decoder's memory with 2,000 partitions | Undecided: no start in 300 s | The same |
| `quote_all_identifiers` on the source | Failed with `0A000` | A deliberate refusal, which `fff65e30` has lifted since. With the `SET` that the error names, it passes |
| An enum gains 600 labels | Undecided: 362 in 100 s, of the 450 needed | Partly load: side by side, `1c593c10` added 520 and this build 418. With no time limit, all 600 left the replica at 66 MB |

## What failed

**Reading a large catalog took quadratic time.** PostgreSQL described every candidate table, put those wide rows in a file, and read it again for
each table that was asked for. Joining `asked` and `candidate` in a subquery with `OFFSET 0` prevents that plan. These are times of `schemas.sql` on 15:

| Partitions of 100 columns | `1c593c10` | `67308b91` | With `OFFSET 0` |
|---|---|---|---|
| 1,500, analyzed | 29 s | 30 s | 1.6 s |
| 2,000, never analyzed | 1.8 s | Over 25 s | 1.7 s |
| 3,700, never analyzed | 2.8 s | Over 25 s; commits stopped for 174 s in the case | 3.5 s |

So the release has the bug once the catalog is analyzed, and the longer query has it without statistics too. Two guesses were wrong: first that the
query for exclusions alone had caused it, and then that only the timing of autovacuum told the builds apart. Turning autovacuum off settled it.

**A replica that starts never answers while its decoder lags steadily by over 1.5 s.** In seed 26502 a busy disk kept the decoder up to 38 s behind, and
both replicas refused for 120 s. The decoder gives up on a request for its position after `STALE_AFTER`, and each retry asks about a later moment.
A proxy that delays the stream by 3 s shows it on `1c593c10` too, with both front ends. It was open when this was written.

**A fourth loss pushed out the first kept copy,** since a replica kept only three. Every lost commit that was missing belonged to a copy that the log
says was removed. `41918c3f` has raised the limit to 64; these runs were not repeated on it.

**A denial is slow under constant DDL.** It waits for the mirror, often for 2 to 10 s, and some end as `55006` in place of `42501`. That breaks no promise.
So the check of `REVOKE`, which first demanded `42501`, now accepts either, and denials have clients of their own.
