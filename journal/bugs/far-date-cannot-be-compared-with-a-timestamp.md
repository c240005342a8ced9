# Comparing a date past the year 294276 with a timestamp was `22008`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The source answers.
- **Cause:** The date was cast to a timestamp first.
- **Fix:** In a comparison such a date becomes the last instant before infinity.
- **Test:** `a_date_past_all_timestamps_can_be_compared_with_one`.
- **Cost:** An index whose expression or condition compares a date with a timestamp is built again once.
