# On 14.0, a copy could stop waiting for a writer that was prepared

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the core, by reading.
- **How it showed:** It has not been seen, since no build of 14.0 was at hand. The same story keeps its rows on 14.3.
- **Cause:** A copy knows writers by their virtual ids. Later versions keep that id through `PREPARE`, and use the form
  `-1/xid` only after a restart. That 14.0 always uses it is from memory.
- **Fix:** While a copy awaits anybody, it also awaits every holder whose id has that form.
- **Test:** `a_writer_is_still_awaited_if_preparing_has_changed_its_id`, a unit test in `copy/writers.rs`.
- **Cost:** On 14.0, a copy may also wait for later prepared writers of its table.
