# The JSON of `pg_index` had its columns as a string

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `row_to_json` gave `"indkey":"1 2"`, and the source `[1,2]`. `format('%s', indkey)` and `to_jsonb` of a row of `pg_type` failed
  with a false `42846`.
- **Cause:** Every known opaque type but `hstore` was quoted, and PostgreSQL takes the two vectors for arrays. A call was resolved for an argument's
  own type, and then handed its name.
- **Fix:** The vectors are arrays, and nothing whose JSON is an array or an object may be a key. Arguments become names before their call is resolved.
- **Test:** `the_json_of_a_vector_is_an_array`.
- **Cost:** None.
