# Quoting a text again and again took memory without bound

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** Eight nested calls of `quote_literal` made a value of 256 MB, and took a replica to 1,162 MB.
- **Cause:** Each function checked the length of its own result, and two did not.
- **Fix:** The one place that calls built-in functions checks every result's length, and after a long one the statement's interrupt.
- **Test:** `no_value_grows_or_nests_without_bound`.
- **Cost:** One comparison for each call.
