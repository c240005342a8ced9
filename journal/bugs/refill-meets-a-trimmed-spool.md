# An emptied standby decoder could not refill, and `verify` then asked it

**Fixed.** Both faults are in `1c593c10`. An outside check met them ([313](../313-outside-checks-of-indexes-and-the-followed-catalog.md)), with `--retain 64MB`.

- **Kind:** Memory and delay
- **How it showed:** The partner refused each refill with "it does not hold the start of transaction N". No answer was wrong, but there was no second decoder meanwhile.
- **Cause:** Retention drops whole finished spools, and then trims the front of the next. `Stream::oldest_point` gave a spool's origin only if its transaction began before the point.
  The trimmed one usually began after it, so the new stream asked for its start. That lasted until more large commits pushed that spool out: 0.2 s under load, and for ever without.
- **Fix:** The point gives the origin of every spool that lacks its start. It also goes back only 1 GB, since retention may now be far larger ([328](../328-retention-by-the-free-disk.md)).
- **`verify`** took the first node that names the source as its upstream, as any decoder does that follows no partner. It now prefers the holder of the slot, and then the further stream.
- **Tests:** `a_refill_gets_past_a_spool_that_its_partner_has_trimmed` and `verify_passes_over_a_decoder_that_has_no_stream`, in `postgres_source/takeover.rs`.
