# A handler catches the error of a set's later row, which the source never makes

**Open.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison with the source. `d86555c7` has it too.
- **How it showed:** `SELECT unnest(string_to_array('7,guest', ','))::int INTO n` gives 7 on the source, and runs the handler on a replica. So does
  a function's set in the list, and `SELECT parse(x) > 0 AND flag INTO n` with a false variable.
- **Cause:** By reading, `counts_of_rows` in `routines/certainty.rs` takes any query with no `FROM` for one expression, whose error is certain.
- **What a fix needs:** An error must be in doubt if the list has a set-returning call, or if a variable's value may decide an `AND`, an `OR` or a
  strict call. It has not been tried.
- **Test:** `no_handler_catches_the_error_of_a_later_row_of_a_set`, which is expected to fail.
- **Cost:** None so far.
