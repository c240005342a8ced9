# A row variable's name was taken for a label or a table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** In `shipment(shipment shipments, weight int)`, `shipment.weight` was the second parameter. `SELECT r.*` of a variable was a false
  `42P01`, or under `use_variable` a table's rows.
- **Cause:** A label was tried before a variable. A star is no expression, so it was never marked as a variable's.
- **Fix:** Names are looked up as in `plpgsql_ns_lookup`. The star of a variable is refused.
- **Test:** `the_name_of_a_row_variable_means_that_variable`.
- **Cost:** None.
