# The decoder dropped another subscriber's slot, and that subscriber skipped commits

**Fixed.**

- **Kind:** Lost data
- **How it showed:** With `--publication reports --slot reports` beside a subscription of that name, `source check` passed. The
  decoder dropped the slot when the subscriber restarted, and made a new one, from which that later went on.
- **Cause:** Any `pgoutput` slot of our name was taken for ours, by every copy of all tables, by the cap on WAL, and with `--read
  wal` too.
- **Fix:** `source/ownership.rs` decides, for all that drop the slot. Proof is our marked publication, or
  a node that holds the stream. A slot that another sender is seen to stream is refused, by the check too, and stays so once it is
  idle.
- **Test:** `tools/e2e/tests/e2e/postgres_source/ownership.rs`. Without the fix the check passed, and the decoder took an
  idle slot. The test of recovery on an empty disk passed before too, and guards the fix.
- **Cost:** With `--publication`, and every directory emptied, `source remove` must be run first. Until then the cap on WAL spares that slot.
  `source check` cannot tell whose an idle slot is, so only the decoder refuses that.
- **Attack:** An idle slot named `freshet_trial` was dropped, for how its name began. With `--read wal` the decoder tried to drop a
  running subscriber's slot `freshet` until that was idle (`a_name_that_only_begins_…`, `a_reader_of_the_physical_wal_leaves_…`; both failed before).
  A third reader had an idle slot named exactly `freshet` dropped, so now no name is proof (`nor_is_the_name_that_ours_has_by_default`,
  which failed before). The test of recovery by that name alone now expects the wait for `source remove`.
  A fourth saw the decoder recover by itself in 13 stories of lost disks. But after a change of `--read` the proof was still wrong,
  [one way](change-of-front-end-takes-a-subscribers-slot.md) and [the other](change-of-front-end-leaves-our-slot.md).
