# `char(3) IN ('a'::name, ' ')` gave a row too many

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** The blank value matched `' '`.
- **Cause:** The source makes a name of the literal, whose spaces count. A replica holds names as text, and made a character of it.
- **Fix:** A list of constants that has both a name and a character is refused.
- **Test:** `a_literal_beside_a_name_in_a_list_keeps_its_spaces`.
- **Cost:** None.
