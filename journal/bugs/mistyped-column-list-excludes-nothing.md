# A mistyped list of columns excluded nothing

**Fixed.**

- **Kind:** Security
- **Found by:** trying each flag as people mistype it.
- **How it showed:** a decoder started with `--exclude-columns 'pin;card'`, `"'pin'"` or `'*_hash'`, and said nothing. By reading, it then sends those columns.
- **Cause:** an unquoted name ran up to the next dot or space, so each was one column's name. A column may be excluded before it exists, so no later check saw that it matched none.
- **Fix:** outside double quotes, the flag takes only what SQL takes in a name. The check is on the flag, and not in the parser of names, so that what an older node remembers can still be read and lifted.
  Its first form took only letters and digits, which an independent model-run test showed to refuse Thai names, and to pass `$PIN`.
  A bare name with a wrong letter still passes, since the manual promises that a future column can be excluded.
- **Test:** `every_flag_refuses_the_slips_of_its_kind_by_name` in `tools/e2e/tests/e2e/mistyped_settings.rs`.
- **Cost:** a name such as `e-mail` now needs its double quotes.
