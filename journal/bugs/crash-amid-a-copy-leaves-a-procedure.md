# A crash of the source amid a copy made `DROP ROLE` fail for good

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the promises, as a part of `copy-leaves-a-procedure-that-fails-drop-role`.
- **How it showed:** `2BP01`, for a function `pg_temp_N.freshet_reads_as_…`.
- **Cause:** PostgreSQL removes a dead session's temporary objects only when their schema is used again.
- **Fix:** Each procedure names its session's process, and a decoder drops those that have none as it connects. Only a superuser may; [the rest is open](copy-leaves-a-procedure-that-fails-drop-role.md).
- **Test:** `beside_copies::and_also_after_a_crash_of_the_source_amid_that_copy`.
- **Cost:** One query as a session begins.
