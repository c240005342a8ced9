# An excluded column's values reached the disks if a job added it

**Fixed.**

- **Kind:** Security
- **How it showed:** with `--exclude-columns password`, one transaction added that column and filled it. The values lay in the
  decoder's and the replicas' files.
- **Cause:** a streamed row's columns were excluded only by the schemas read so far, and those do not show an open job's DDL.
- **Fix:** a column that no known schema has is excluded if the flag has its name, for any table, since the job may have renamed
  the table too. If the guess was too careful, the commit's proof fails and the table is copied. `--read wal` never reads a column
  that no schema has. Values that a job writes under another name, before it renames the column, still count as
  excluded later.
- **Test:** `an_excluded_column_that_a_job_adds_and_fills_reaches_no_file` in `tools/e2e/tests/e2e/postgres_source/protections.rs`.
  Without the fix the decoder's stream held `hunter-1`.
- **Cost:** a copy of the table, if a job adds a column whose name is excluded only in another.
- **Attack:** jobs that add the column after a drop and a rollback, to a parent and its new partition, and in a new table, with both
  front ends. No value was found in the stream. A default does reach replicas' catalogs, as `docs/tools.md` says.
