# `SQLERRM` had the replica's own words

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A function that tests `SQLERRM` took the other branch.
- **Cause:** Any message was handed over.
- **Fix:** It may be read if a function raised it, or if its words are known to be PostgreSQL's. Any other may only go into a
  `RAISE`, which is its usual use.
- **Test:** `no_answer_depends_on_a_replicas_own_words`.
- **Cost:** Other uses of such a message are `0A000`.
