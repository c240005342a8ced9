# Behind a standby whose primary is not in the URL, `max_staleness` trusted two servers' clocks

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** A bounded read passed though nobody had asked the primary. By reading, it would pass stale rows if the primary's clock were ahead, or behind a cascade whose middle server was cut off.
- **Cause:** The time of the last commit replayed, and that of the sender's last message, counted as proof.
- **Fix:** They now serve only the lag that is shown. No proof without clocks exists there: all that a standby tells is that a message has arrived, which bounds how late it was sent, and not how early. So the query is refused, and with one host in the URL the error says at once to name the primary.
- **Test:** `a_standbys_wal_is_followed_through_its_promotion_and_its_primary_never_hears_of_that` in `postgres_source/standby_source.rs`.
- **Cost:** `max_staleness` behind a standby needs the primary in the URL.
