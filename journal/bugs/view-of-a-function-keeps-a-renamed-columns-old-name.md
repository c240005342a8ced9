# The JSON of a function's row kept a renamed column's old name

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A view had `json_agg(p) FROM listed() p`. After two renames the source gave `"price":99`, and a replica `"price":10` for good.
- **Cause:** The source prints such a call with its old names as aliases, and ignores aliases in the whole row of a named type.
- **Fix:** A column of such a function keeps its field's name for JSON.
- **Test:** `the_json_of_a_functions_row_has_its_types_present_names`.
- **Cost:** None.
