-- The relations whose row types are within the types of the columns of $TABLES, whether or not they are followed.
WITH RECURSIVE asked (oid) AS (SELECT unnest($TABLES::oid[])), $TYPES
SELECT to_json(ARRAY(SELECT DISTINCT typrelid::int8 FROM type_within JOIN pg_type ON oid = part WHERE typrelid <> 0))
