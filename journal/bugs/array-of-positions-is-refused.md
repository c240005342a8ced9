# An array of `pg_lsn` is refused

**Open.**

- **Kind:** False errors and refusals
- **Workaround:** Cast each position to `text` first.
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** `array_agg` of positions, `ARRAY[…]` and `= ANY` are `0A000`.
- **Cause:** [Positions are no longer text](stale-replica-says-it-has-passed-a-position.md), and no opaque type has arrays.
- **What a fix needs:** Arrays of such types. That has not been tried. Casting the positions to `text` avoids it.
- **Test:** `positions_can_be_gathered_in_an_array`, which is expected to fail.
- **Cost:** A needless refusal.
