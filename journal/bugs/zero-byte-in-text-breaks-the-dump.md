# `U&'a\0000b'` stored a zero byte, and the table's copy then could not be loaded

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** the row was stored. `COPY … TO` writes the byte, and `COPY … FROM` refuses it. PostgreSQL refuses
  the literal.
- **Cause:** a Unicode literal was bound as the parser gave it. `E'…'` and `chr(0)` were refused already.
- **Fix:** such a literal is a syntax error wherever it stands, as in PostgreSQL.
- **Test:** `a_unicode_literal_cannot_store_a_zero_byte` in `tools/e2e/tests/e2e/own_sql.rs`, which failed without the fix.
- **Cost:** none known. A zero byte that is stored already stays until its row is changed.
- **Attack:** Other escapes, identifiers, `UESCAPE`, `convert_from` and the JSON functions, against PostgreSQL. None gave a zero byte.
