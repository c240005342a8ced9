# A large enum that many tables use takes the decoder past its budget

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Leave the decoder's machine memory beyond `--memory`.
- **Found by:** an independent model-run test of the operator's tools, with large catalogs.
- **How it showed:** 500 tables used one enum, which then got 3,000 labels, each in its own commit. The decoder's peak was 443
  to 499 MiB, with a budget of 256 MB.
- **Cause:** The peak grows with labels times tables. One commit of 3,000 long labels took it to 47 MiB with one table, and to
  105 MiB with 300. By reading, tables share a type only in memory: each one's definition, and each one's entry in the
  decoder's stored catalog, has all the labels again, and one change encodes them all. That has not been confirmed by a profile.
- **What a fix needs:** A stored form in which tables refer to one copy of a type. This has not been tried.
- **Test:** `growing_catalogs::a_large_enum_of_many_tables_fits_in_the_decoders_budget`. It is an expected failure.
- **Cost:** Memory. No answer is wrong.
