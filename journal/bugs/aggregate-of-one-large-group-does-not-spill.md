# `mode`, `string_agg` and `array_agg` of one large group fail with `53200` and do not spill

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Raise `--query-memory`.
- **Found by:** [tests of operators that spill](../350-operators-that-spill.md).
- **How it showed:** with `--query-memory 32MB`, the mode of 77 MB of distinct text is `53200`.
- **Cause:** the state of one group is held whole.
- **What a fix needs:** computing the mode from sorted runs. The other two hold their result, so only their sort could spill. It has not been tried.
- **Test:** `the_mode_of_one_large_group_spills` in `tools/e2e/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
