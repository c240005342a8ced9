# A user's aggregate took distinct values before their conversion

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `letters(DISTINCT name)` of a `citext` was 3, and 6 on the source. An initial state lacked its domain's scale.
- **Cause:** The array of the distinct values was converted, and not each argument.
- **Fix:** `DISTINCT` is refused where the argument needs a conversion. The initial state is fitted to its type.
- **Test:** `an_aggregate_converts_its_arguments_and_its_first_state`.
- **Cost:** Such a call needs a cast.
