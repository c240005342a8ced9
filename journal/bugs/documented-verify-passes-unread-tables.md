# `verify` said "agrees" having compared nothing

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The only table was set aside. `freshet verify` printed an empty list and that the replica agrees, and exited 0.
- **Cause:** `freshet/src/verify/mod.rs` left out tables that are not streaming, and said nothing of them.
- **Fix:** Each table is compared or named as skipped, with its state and the reason, in the JSON too. The command then fails, unless it is given
  `--allow-skipped`, and a replica is said to agree only "in the other tables".
- **Test:** `verify_names_a_table_that_it_could_not_compare` in `tools/e2e/tests/e2e/postgres_source/verdicts.rs`.
  Without the fix, the report said "agrees", and did not name `orders`.
- **Cost:** A script that runs `verify` while a table is set aside or being copied needs the flag.
  The upheaval tests end with tables that are rightly set aside, and now give it.
- **Attack:** With views, schemas, partitions and inheritance it still exits 0 behind PostgreSQL, old and recent, as with views and schemas behind voters.
  With `--read wal` it named exactly the tables that were set aside.
