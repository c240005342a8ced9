# `date_part` of a date followed the session's time zone

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In Berlin `date_part('epoch', date '2024-03-10')` was an hour off, in a generated column too.
  Seconds and milliseconds of a timestamp differed in their last digit.
- **Cause:** There was no `date_part` of a date, so that of a `timestamptz` stood in. Fields were divided once, where
  PostgreSQL adds whole seconds and a fraction.
- **Fix:** A date is taken for a timestamp without a zone, and fields are added up as PostgreSQL does.
- **Test:** `tools/e2e/tests/sql/date_parts.slt`, and `a_generated_part_of_a_date_is_the_same_in_every_zone` in
  `tools/e2e/tests/e2e/postgres_source/answers.rs`, which got 1710025200 for 1710028800 without the fix.
- **Cost:** none known.
- **Attack:** Infinite dates, and the fields `julian` and `timezone`, are refused. No wrong answer was found.
