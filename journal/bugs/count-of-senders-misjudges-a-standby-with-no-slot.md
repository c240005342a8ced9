# A cascaded standby was given up for one dropped connection, and a stopped one awaited beside another sender

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run reading of the code. A model-run test found the second half.
- **How it showed:** With a cascaded standby in the URL, any failed question gave a healthy standby up. With any other sender on the primary, a stopped standby that had no slot held commits for the whole patience.
- **Cause:** The primary's senders were held against the number of awaited hosts, which counts cascaded standbys and leaves out unnamed ones. And any failed question was taken for a stop.
- **Fix:** A standby has stopped only if a new login finds nobody there. The senders are held against their number when that standby was last seen to stream.
- **Test:** `a_dropped_connection_does_not_give_up_a_cascaded_standby` and `commits_do_not_wait_for_a_stopped_standby_with_no_slot_beside_another_sender` in `postgres_source/standbys/receipts.rs`.
- **Cost:** A cascaded standby that stops now holds commits for the patience.
