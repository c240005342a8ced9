-- For buckets.rs: whether new relations get higher oids than all that the database has.
--
-- The counter has wrapped around if a relation from before the last checkpoint has an oid that it had yet to reach then.
-- A checkpoint at shutdown names no open transaction, and the age of none is the greatest integer.
SELECT to_json(next_oid < '4000000000' AND NOT EXISTS (
    SELECT FROM pg_class WHERE oid > next_oid AND age(xmin) NOT BETWEEN 0
        AND coalesce(nullif(age(oldest_active_xid), 2147483647), age(split_part(next_xid, ':', 2)::xid))
))
FROM pg_control_checkpoint()
