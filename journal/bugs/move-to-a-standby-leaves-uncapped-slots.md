# A move to a standby left slots that kept WAL for ever

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of histories, disks and copies.
- **How it showed:** After `target_session_attrs=standby` was added to a URL of two servers, one of their slots stood still, beyond `--max-source-wal`, while every node was healthy. So did that of a standby which was taken out of the URL.
- **Cause:** With the physical WAL the decoder keeps a slot on each host. Behind a standby it looked at no other host, and took the first that had a slot, even the primary.
- **Fix:** The stream notes each standby on which it keeps a slot. A session drops the slot of every noted server that it no longer tends, and prefers a standby that has one. Dropping any idle slot of our name was rejected, since another cluster may follow the primary under the same name.
- **Test:** `a_decoder_that_moves_to_a_standby_drops_its_slot_on_the_primary` and `a_standby_that_is_taken_out_of_the_url_loses_our_slot` in `tools/e2e/tests/e2e/postgres_source/standbys/slots.rs`.
- **Cost:** None.
