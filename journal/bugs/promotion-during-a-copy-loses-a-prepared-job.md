# A prepared job lost rows if the followed standby was promoted during a copy

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the core.
- **How it showed:** With `pgoutput`, a copy in ranges waited for a prepared job when the standby was promoted. The replica
  got 5,756 of the job's 30,000 rows.
- **Cause:** On a standby a copy waits for all older transactions, and on a primary for those that hold locks. A wait of the
  first kind took an answer of the second for its end. But a prepared transaction outlasts a promotion, and so does such a
  session.
- **Fix:** Every answer names the oldest transaction that is running, so a wait keeps the rule that it began with.
- **Test:** `standbys::copies::a_copy_goes_on_waiting_for_a_prepared_job_when_its_standby_is_promoted`.
- **Cost:** None.
