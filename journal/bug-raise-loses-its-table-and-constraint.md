# `RAISE … USING TABLE`, `COLUMN` or `CONSTRAINT` gives an error without those fields

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** The code, message, detail and hint are the source's, and the names are missing.
- **Cause:** `SqlError` has no such fields.
- **What a fix needs:** Those fields in `SqlError`, in a failure that a report carries, and in `ErrorResponse`. That has not been tried.
- **Test:** `a_raised_error_names_its_table`, which is expected to fail.
- **Cost:** None, since nothing has changed.
