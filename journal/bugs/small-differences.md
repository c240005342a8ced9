# Eighteen rare forms gave another answer than the source's

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Among them were `coalesce` of an `oidvector`, `substring(… FOR key + 1)`, `ARRAY` and `lag` of a domain, and `true::name`.
- **Cause:** Some fourteen, each small. Domains were taken for their base types, casts to `name` went through `text`, the word after any `FOR` was
  blanked, and the regex crate drops a group under `{0}`.
- **Fix:** These now give PostgreSQL's answer: `nullif` in a skipped hour, `FOR key`, `lag` of a domain, a grouped or sorted literal in a `UNION`, `true::name`,
  `json_to_record` of an escape, a stored least interval before version 17, the collations of `"char"`, of `regexp_matches` and of a function in `FROM`,
  and `quote_ident` of newer keywords. Behind 19 `regr_avgx` of a constant is that constant, which no test here can check.
- **Test:** `corners_of_types_functions_and_syntax_are_as_on_the_source` and `the_neighbours_of_those_corners_are_as_on_the_source_too` in
  `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, and `functions_in_from_keep_a_columns_collation_and_a_char_does_not` in
  `locales/collations.rs` beside it. All three failed without the fix.
- **Cost:** the others are `0A000`: a vector as the result of `CASE` and its kin, `mood 'sad'`, the groups of a pattern with one under `{0}`, `ARRAY` of a
  domain over an array, and writing or computing with an infinite interval before version 17.
