# A stream from 0.1.0 spools the rows of a job that enables row security

**Open.**

- **Kind:** Security
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** The rows reach the nodes' files, though no query shows them.
- **Cause:** [Nothing foretells](job-that-enables-row-security-spools-its-rows.md) an `ALTER` that comes after the rows.
- **What a fix needs:** None is possible while jobs are streamed, short of erasing what every node has stored. Enable row security in an earlier transaction, or use `--exclude`.
- **Test:** `lasting_exclusions::such_a_stream_spools_no_row_of_a_job_that_enables_row_security` is expected to fail.
- **Cost:** None so far.
