# `'2024-01-05 03:00 PM+02'` was read, and stored, as another time

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** It was stored as 05:00 UTC, and means 13:00. `INSERT`, `COPY` and a cast all do it. With a space before the offset it is right.
- **Cause:** The ISO reader (`value/src/format/time.rs`) takes `pm+02` for a POSIX zone that is named "pm". So the half of the day is dropped, and the
  offset's sign is turned round.
- **Fix:** No word that PostgreSQL knows, such as `pm` or `mon`, begins a zone's name before a `+`. The reader of spelled dates then takes the text.
  Before a `-` PostgreSQL does read a zone, and so do we.
- **Test:** `pm_before_an_offset_is_the_half_of_the_day` in `tools/e2e/tests/e2e/stored_values.rs`. Without the fix the columns held 05:00 UTC
  and 03:00, for 13:00 and 15:00.
- **Cost:** another such word before a `+` is `22007`.
- **Attack:** PostgreSQL does read a zone in `'2024-01-05 03:00 PM-05'`, and so did we. After a date like `Jan 5 2024` we read the
  half of the day, and stored another time than it does. That is now refused (`pm_before_a_minus_is_not_the_half_of_the_day`, which
  stored 20:00 UTC on the 5th for 22:00 on the 4th).
