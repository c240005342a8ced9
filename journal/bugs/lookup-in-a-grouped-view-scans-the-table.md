# A lookup in a grouped view became a report

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** It scanned the table, where it had used an index.
- **Cause:** Any computed condition was taken to tell equal keys apart.
- **Fix:** Only one that computes on such a key is. A type with a fixed length or scale has no such keys.
- **Test:** `a_lookup_of_groups_stays_short_under_a_condition_on_an_aggregate`.
- **Cost:** None.
