# A lost migration showed for as long as the fresh copy lasted

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of copies.
- **How it showed:** After it was told of the loss, a replica gave a lost function's and view's values, and `42P01` for a table that the source had.
- **Cause:** Once its rows were disowned, the replica answered again, so that clients could see why. But only tables were disowned.
- **Fix:** Disowning is a doubt like any other: nothing is answered until the replica shows a position that was asked for afterwards.
- **Test:** `a_lost_migration_does_not_show_during_the_fresh_copy` in `postgres_source/lost_histories.rs`.
- **Cost:** During that copy logins get `57P03`, where queries got `55006`. `freshet status` gives the reason.
