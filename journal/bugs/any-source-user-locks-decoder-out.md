# Any user of the source can lock the decoder out

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A user with no rights read the decoder's advisory lock in `pg_locks`, and queued for it. After its
  restart the decoder said "a decoder is using the slot", and no commit arrived.
- **Cause:** `Slot::claim` believed whoever held the lock.
- **Fix:** `source/claim.rs`. Half of the key names the slot, and half is random, so nobody can take it first. A decoder gives way only to a
  replication connection that holds a key with the same first half.
- **Test:** `a_user_with_no_rights_cannot_lock_the_decoder_out` in `tools/e2e/tests/e2e/postgres_source/rivals.rs`.
  Without the fix the commit did not arrive.
- **Cost:** Two more looks at `pg_locks` for each connection. Two decoders that claim at once may both give way, and try again. A decoder of
  an earlier build does not see this lock.
