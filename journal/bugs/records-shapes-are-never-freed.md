# Records' types took memory without bound

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A pivot function whose columns' names vary grew a node from 97 to 241 MB in 6,700 calls.
- **Cause:** Each list of fields is interned as a type, for good.
- **Fix:** A record that goes straight to `to_json` or `to_jsonb` needs no type. Other records' types may take 8 MiB on a node.
  Freeing them would need `Type` to be counted, and it is copied everywhere.
- **Test:** `records_with_ever_new_fields_take_bounded_memory`.
- **Cost:** Beyond that bound, any other use of a whole record with a new list of fields is `53200` until the node restarts.
