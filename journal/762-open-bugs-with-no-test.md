# Open bugs that still have no expected failure

- **Topic:** Testing

Model-run tests showed each of these on real processes at `d86555c7`, unless a row says that it was found by reading. Each should have a test. Most need hundreds of jobs,
a small file system or an old release, and there was no time to make them cheap enough for every run.

| Bug | Steps | Cause, by reading |
|---|---|---|
| A purge holds up all commits | 300 jobs insert 4,000 rows each, and stay open. Another deletes two million rows. A small commit waits over 20 s | A loop over all jobs on a row's path |
| So do rows under an outer savepoint | 300 jobs each open a savepoint, and 1,000 more within it. Ten then insert 120,000 rows | The same |
| With `pgoutput`, so does a job that makes partitions | One transaction makes 1,095, and puts 30 rows in each | Two readings of the catalog for each unknown table |
| The decoder passes its budget | 300 open jobs each write a row to 5,000 partitions | What a job remembers of its tables is not counted |
| Two decoders oust each other | One migration gives a table of 1,200 columns 1,000 partitions | Signs of life wait for a long step of the catalog |
| A restart behind a standby reconnects without end | Two old transactions, with 160 reloads of a table between their starts, and then deletes of single rows | Each delete is taken for one that has overtaken a `COPY` |
| A rollback does not free a full replica | A job fills the disk to its reserve, and is rolled back | The replica needs room to reach the abort |
| Nor does `DROP INDEX` | A trigram index does not fit | The same |
| A bad sector is never mended | One block of a segment gives `EIO` | Only a wrong checksum counts as damage, and `/health` does not look |
| A restored voter halts | Four bytes of an old file of the survivor's WAL are bad | The restore copies that file unread |
| Streaming alone fails a `VACUUM FULL` | Small migrations, updates of long values and `VACUUM FULL`, beside a commit. 26 of 530 failed | A reading of the catalog ends its snapshot unguarded |
| An upgrade excludes a new partition | With `--exclude`, make a partition and give it an owner between `794afb5a` and this release | Format 9 stored no mark of a name's holder |
| A statement starts again for ever | By reading: it reads a table and all of `relacl`, while tables are made every second | It waits for a mirror that is as new as its snapshot |
| `pg_options_to_table` may call a user's overload | By reading | Its rewrite names `split_part` and `strpos` with no schema |
| `RETURN QUERY` takes a `timestamp` for a `timestamp(0)` | The source rejects it | The modifier is not compared |

Leads that nobody has followed: `freshet restore` refuses a sound replica that lacks only its file `copy`. A `STABLE` function that reaches `random()` indirectly. A `to_json` that took 605 MB.
With `pgoutput`, "missing chunk" failed a `CREATE INDEX` on the source while a new slot waited; no control was run. Behind a standby, a restart just after a copy might apply a commit twice.
A table logged "sender must first be replaced" 190 times for one replacement. One of four seeds lost a capped slot while the second cursor read; the mitigation has only the replay's tests.
