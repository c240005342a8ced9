# An ISO interval differed by a microsecond

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `PT1.0000005S` was one second, and in PostgreSQL a microsecond more.
- **Cause:** In this form PostgreSQL reads the whole number as one float, and in the others only its fraction.
- **Fix:** So do we.
- **Test:** The end of `tools/e2e/tests/sql/intervals.slt`. The difference was seen on a node without the fix.
- **Cost:** none.
