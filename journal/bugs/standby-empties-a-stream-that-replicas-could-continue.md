# A standby decoder emptied a stream that replicas could have continued

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** By reading. A standby emptied its stream as soon as its partner no longer went back that far, and threw away a refill that the partner had left unfinished.
  If the partner was then lost, all tables were copied, and every replica started from nothing. No commit was lost, since the source has them all. The record of the source's
  history was, but a new stream [withdraws the old one](outdated-store-shows-lost-commits-for-seconds.md).
- **Cause:** Only a takeover asked the replicas, and only for a stream that was usable.
- **Fix:** In both cases the standby first fetches what the replicas have (`go_on_from_replicas` in `node/takeover.rs`). It still empties a stream that nobody can continue, or that
  has forked. Replicas that are further on could not have followed that.
- **Test:** `so_it_does_rather_than_empty_a_stream_that_its_partner_cannot_continue` and `and_if_its_partner_is_lost_in_the_midst_of_a_refill` in `tools/e2e/tests/e2e/postgres_source/takeover.rs`.
- **Cost:** A refill begins up to 2.5 s later. If the partner's disk is lost before the refill has come to where some replica's log begins, all tables are still copied.
