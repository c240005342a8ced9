# Two remedies of `source check` made a superuser, or emptied another subscriber

**Fixed.**

- **Kind:** Lost data
- **How it showed:** It said `GRANT postgres TO app`, after which `app` could act as a superuser. For a publication of
  inserts it said to turn deletes on, and the next purge emptied an archive.
- **Cause:** The remedies thought only of Freshet.
- **Fix:** If the owner is a superuser, or a member of one, the advice is `--publication`. Any other grant of a role names
  that way too. Each remedy that alters a given publication, or gives up `REPLICA IDENTITY FULL`, says what to do if other
  subscribers rely on it.
- **Test:** `a_remedy_makes_no_superuser_and_warns_of_other_subscribers` in
  `tools/e2e/tests/e2e/postgres_source/refusals.rs`. Without the fix, the advice had no word of a superuser. A test in
  `setup.rs` had expected the harmful grant, and now expects the new advice.
- **Cost:** none known
- **Attack:** A second reader read the change, and ran its tests behind 14.19, 16.10, 17.6 and 19. Nothing came of it.
