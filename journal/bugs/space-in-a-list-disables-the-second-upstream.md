# A space after a comma silently disabled the second upstream

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The replica stood still once its first decoder was lost.
- **Cause:** The space became part of the host's name.
- **Fix:** Addresses are trimmed, and one with a space inside is refused.
- **Test:** `a_space_after_a_comma_hides_no_address`, in [mistakes.rs](../../tools/e2e/tests/e2e/mistakes.rs).
- **Cost:** None.
