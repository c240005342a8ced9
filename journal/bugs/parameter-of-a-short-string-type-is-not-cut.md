# A parameter that was declared as `"char"` or `name` kept all its text

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `PREPARE find("char")` found other rows than on the source for `'regular'`.
- **Cause:** Such a parameter was given the type `text`, with no limit.
- **Fix:** A `name` is one. `"char"`, `aclitem` and the arrays of those are refused, in `PREPARE` and by their oids.
- **Test:** `a_parameter_of_a_short_string_type_is_cut_or_refused`.
- **Cost:** A client that declares those types gets `0A000`, even for values that fit.
