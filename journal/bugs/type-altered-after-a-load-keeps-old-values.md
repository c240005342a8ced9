# A type that was altered after a load kept its old values

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the default settings.
- **How it showed:** One transaction made a composite type, loaded 9,000 rows, and dropped a field. The replica kept the
  field. So it did the old name of a label within such a type.
- **Cause:** Versions of a type were compared by the transactions that had written their catalog rows, and one had written
  both.
- **Fix:** Their fields and labels are compared too.
- **Test:** `wal::loads::a_type_may_be_made_loaded_and_altered_in_one_transaction`.
- **Cost:** Such a table is copied.
