CREATE EXTENSION citext;

CREATE DOMAIN quantity AS int;
CREATE DOMAIN price AS numeric(10,2);
CREATE DOMAIN amount AS price;
CREATE DOMAIN label AS varchar(20);
CREATE DOMAIN email AS citext;
CREATE DOMAIN birthday AS date;
CREATE DOMAIN moment AS timestamptz(3);

CREATE TYPE stage AS ENUM ('new', 'paid', 'shipped', 'closed', 'Lost');
ALTER TYPE stage ADD VALUE 'packed' BEFORE 'shipped';
CREATE TYPE rating AS ENUM ('G', 'PG', 'PG-13', 'R', 'NC-17');
CREATE TYPE pair AS (number int, name text);

CREATE COLLATION english (locale = 'en_US.UTF-8');
DO $$ BEGIN
    CREATE COLLATION german (provider = icu, locale = 'de');
EXCEPTION WHEN feature_not_supported THEN
    CREATE COLLATION german FROM "C";
END $$;

-- The values that a type accepts.
CREATE FUNCTION accepted(candidates text[], type text) RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
    candidate text;
BEGIN
    FOREACH candidate IN ARRAY candidates LOOP
        BEGIN
            EXECUTE format('SELECT %L::%s', candidate, type);
            RETURN NEXT candidate;
        EXCEPTION WHEN data_exception THEN
        END;
    END LOOP;
END $$;
