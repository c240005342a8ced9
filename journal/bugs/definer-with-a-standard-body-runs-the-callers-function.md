# A reader's own function ran with a definer's rights

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A `SECURITY DEFINER` function with a `BEGIN ATOMIC` body called `array_length`. A reader made a function of
  that name in her schema, and through it read a table that she had no grant on.
- **Cause:** The source binds such a body when it is made, and prints built-in names bare. Replicas looked them up again in the
  caller's search path. So they did for a domain's constraints and an aggregate's steps.
- **Fix:** Each statement of a function has an `Origin`. A printed one is bound as the query of a `security_invoker` view is, in
  both binders and when it is inlined. Emptying the search path would not do, since the functions that it calls need that.
- **Test:** `later_overloads_and_namesakes_change_no_answer`.
- **Cost:** Each statement of such a body that is not inlined copies its context once.
