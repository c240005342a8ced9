# The parser read some rare forms otherwise than PostgreSQL

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `a LIKE ANY (b) || c` gave a boolean, where PostgreSQL joins that to `c`. `ORDER BY - -2` did not
  sort. The alias `global` was dropped. Some twenty others, such as `settings`, `member` and `output`, were syntax errors without `AS`.
- **Cause:** The parser has its own precedence there, and knows other databases' keywords. PostgreSQL takes a number with a minus for a position.
- **Fix:** Those words are plain names (`sql/src/syntax/dialect.rs`), and the two forms are `0A000`.
- **Test:** `what_the_parser_reads_otherwise_than_postgresql_is_right_or_refused` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which failed without the fix.
- **Cost:** Those forms need parentheses, or no minus.
