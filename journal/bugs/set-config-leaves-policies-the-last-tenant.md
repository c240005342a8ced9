# A policy beside `set_config` saw the last tenant

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security, as `set-config-leaves-policies-the-last-tenant` and
  `set-config-beside-a-policy-shows-the-last-tenant`.
- **How it showed:** `SELECT set_config('app.tenant', '2', false), (SELECT … FROM docs)` gave tenant 1's rows.
- **Cause:** A change takes effect when its statement ends. Only the statement's own text was searched for readers, and a report
  computes `current_setting` while it is planned.
- **Fix:** A report that calls `set_config` runs with watched settings. Constant calls at the start of a `SELECT` without `FROM`
  are in force for all of it. Any other call fails if another value of its setting has been read. Refusing every call beside a
  policy or a function would have refused `set_config('app.tenant', tenant_of($1), true)` too.
- **Test:** `nothing_after_set_config_sees_the_last_tenant`.
- **Cost:** Each report's select list is walked once more. `set_config` beside a function of the source's is always a report.
