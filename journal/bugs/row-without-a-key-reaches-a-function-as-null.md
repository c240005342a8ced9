# A row with no key reached a function as NULL

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `gross(t) FROM total(NULL) t` was NULL, and 180 on the source. A subquery's columns were matched by name, and on the source by
  place.
- **Cause:** `Binder::whole_row` looked the table's column names up in any alias, and took a NULL key for an outer join's missing row.
- **Fix:** It asks the query's binder what the row is. A record goes by places, and a child table by names. Only a stored table's key tells a missing
  row.
- **Test:** `a_function_takes_a_row_by_the_places_of_its_fields_whatever_its_key`.
- **Cost:** Beside an outer join, a row that is no table's is refused.
