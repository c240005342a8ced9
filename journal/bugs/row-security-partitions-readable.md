# Row security was bypassed through partitions and children

**Fixed.**

- **Kind:** Security
- **How it showed:** the parent was set aside, but any user of a replica read every row by a partition's name.
- **Cause:** the obstacle looked only at a table's own `relrowsecurity`, which is normally set on the parent alone.
- **Fix:** a table is set aside if any table above it has row security, by partitioning or inheritance and at any depth.
  That table's name is part of the digest, so turning it on or off later is noticed.
- **Test:** `row_security_covers_the_partitions_and_children_that_hold_the_rows` in `tools/e2e/tests/e2e/postgres_source/protections.rs`.
  Without the fix: "pay_0 can be read".
- **Cost:** such partitions now need `--ignore-row-security`, as their parent did.
- **Attack:** attaching a followed table, a partition that a job makes and fills, a child of two parents, its other parent and
  a view of it, with both front ends. Each was refused.
