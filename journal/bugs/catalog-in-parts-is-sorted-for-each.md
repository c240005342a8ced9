# A catalog that was read in parts was sorted again for each part

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** On a crowded machine, a decoder behind 180,000 columns took a minute to end its first copy, where its neighbours took 15 s.
- **Cause:** It had read nothing for a second, so the source hung up, and it [asked in parts](slow-link-never-reads-a-large-catalog.md) from then on. By old statistics
  the source expected 89 rows of `pg_attribute`, and sorted all the later ones for each part of 1,500. So the time grew by the square of the catalog's size.
- **Fix:** A part's query turns `enable_sort` off, and so follows an index (`postgres/src/catalog/rows.rs`). One part took 3 ms in place of 195.
- **Test:** `large_catalogs::a_reading_in_parts_does_not_have_the_source_sort_the_later_parts_for_each`.
- **Cost:** None that is known.
