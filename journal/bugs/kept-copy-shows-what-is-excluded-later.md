# A kept copy showed the tables and columns that were excluded later

**Fixed.**

- **Kind:** Security
- **Found by:** reading the code.
- **How it showed:** After `--exclude-columns users.card`, any login to `--salvage` still read the cards in a copy from before.
- **Cause:** A copy has only its own, earlier protections.
- **Fix:** The replica leaves its latest protections in each copy. `--salvage` hides what they name, unless it is given `--lift-exclusions`. To write the copy anew without them was weighed: it may have the last copy of those values, and only a person may give that up.
- **Test:** `a_kept_copy_hides_what_is_excluded_later_until_that_is_lifted` in `postgres_source/kept_copies/later_exclusions.rs`.
- **Cost:** The values stay in the copy's files, as they do in stores and logs until those are compacted and trimmed. A copy that has been moved away from its replica learns of no later exclusion.
