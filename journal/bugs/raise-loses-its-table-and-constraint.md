# `RAISE … USING TABLE`, `COLUMN` or `CONSTRAINT` gives an error without those fields

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** The code, message, detail and hint are the source's, and the names are missing.
- **Cause:** `SqlError` has no such fields.
- **Fix:** `SqlError` has the names of `SCHEMA`, `TABLE`, `COLUMN`, `DATATYPE` and `CONSTRAINT`. They outlast a second `RAISE`, and a report that puts off its failure.
- **Test:** `a_raised_error_names_its_table`, in `postgres_source/meaning/functions/everyday_forms.rs`.
- **Cost:** An error takes eight bytes more.
