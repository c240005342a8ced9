# A decoder on an old disk could forget what had been excluded since

**Fixed.** A test met it once [the slot waited for a second node](../329-an-emptied-decoder-goes-on.md). By reading, `1c593c10` has it too, beside an open job with the WAL; that was not tried.

- **Kind:** Security
- **How it showed:** The decoder started on an old disk and without a later `--exclude-columns`. It did not wait for the operator, and could have sent that column.
- **Cause:** It asked the replicas what is kept off only if the slot was beyond its disk. A slot that is held back is not.
- **Fix:** It also asks whenever the source shows exclusions that neither its stream nor its flags account for.
- **Test:** `a_decoder_on_a_new_or_old_disk_learns_from_the_replicas_what_is_kept_off` in `tools/e2e/tests/e2e/postgres_source/protections.rs`.
