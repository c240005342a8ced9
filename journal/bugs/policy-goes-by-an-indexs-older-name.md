# A policy that looks in `pg_class` for the name of an index, a sequence or an unlogged table is about a second late

**Open.**

- **Kind:** Security
- **Workaround:** Have the policy look at a row of a table.
- **Found by:** a model-run test of the fixes.
- **How it showed:** An index was renamed, and a row was then committed. The replica showed that row to a role whose policy asked for the old name.
- **Cause:** All names in `pg_class` and `pg_attribute` count as [marked](../731-confirming-the-mirror.md), but the stream marks only those of what replicas have.
- **What a fix needs:** The stream must mark those renames too, or a statement must know which rows it has rested on. Taking no name for marked would have such statements start again whenever a temporary table is made. Neither has been tried.
- **Test:** `nor_by_the_older_name_of_an_index` in `postgres_source/roles/late_rights.rs` is expected to fail.
