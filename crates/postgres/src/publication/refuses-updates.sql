-- Whether the source refuses updates for as long as this table is published: its own, or those of a partition, even one to come.
WITH RECURSIVE within (oid) AS (
    SELECT $TABLE::oid UNION SELECT inhrelid FROM within JOIN pg_class USING (oid) JOIN pg_inherits ON inhparent = oid WHERE relkind = 'p'
)
SELECT to_json(EXISTS (
    SELECT FROM within JOIN pg_class USING (oid)
    WHERE CASE WHEN relkind = 'r' AND relreplident = 'f'
        THEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = oid AND attgenerated = 'v' AND NOT attisdropped)
        ELSE NOT EXISTS (
            SELECT FROM pg_index WHERE indrelid = oid AND indisvalid AND indimmediate
                AND CASE WHEN relkind = 'p' OR relreplident = 'd' THEN indisprimary ELSE relreplident = 'i' AND indisreplident END
        )
    END
))
