-- Makes a table `sample.t<oid>` for every type that a column can have, in the server and in every extension at hand, and a table
-- `sample.k<oid>` keyed by it if it is no array or row. Each gets those of the texts below that the type accepts.

SET client_min_messages = warning;
CREATE SCHEMA sample;
CREATE TABLE sample.types (name text PRIMARY KEY, type text, literals text);

CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy', 'Calm');
CREATE DOMAIN small_moods AS mood[];
CREATE TYPE pair AS (number int, name text);

DO $$
DECLARE
    texts text[] := ARRAY[
        '9', '10', '010', '-1', '0', '-0', '1', '1.5', '1.50', '100', 'NaN', '1e30', 'a', 'B', 'b', 'A', 'a ', '', 'é', 't', 'f',
        'sad', 'happy', 'Calm', '{happy}', '{sad,ok}', '{}', '{1,2,3}', '{10,2,3}', '\x00', '\xff', '1 2', '10 1', '9 1',
        '2024-02-01', '2024-02-01 00:00+00', '2024-01-31 19:00-05', '10000-01-01', '0044-03-15 BC', 'infinity',
        '10:00', '9:00', '11:00+02', '09:00+00', '24:00', '1 day', '13 days', '9 days', '1 mon', '30 days', 'YES', 'NO', '(0,0,6378168)', '(0,6378168,0)',
        '10.0.0.9', '10.0.0.10', '10.0.0.9/8', '9.0.0.0/8', '::1', '08:00:2b:01:02:03', 'A8:00:2b:01:02:03', '0/9', '0/10', 'A/0',
        'a0000000-0000-4000-8000-000000000000', '90000000-0000-4000-8000-000000000000', '9:10:', '10:20:10,14',
        '(9,1)', '(10,1)', '(10,a)', '(9,B)', '(,)', '(1,)', '((0,0),(1,4))', '((0,0),(2,2))', '((0,0),(10,10))', '<(0,0),9>', '<(1,1),10>',
        '[9,20)', '[10,20)', '[9,19]', '[9.0,20)', 'empty', '{[9,10),[20,30)}', '{[10,11)}', '[2024-01-01,2024-02-01)', '[2023-12-31,)',
        '{[2024-01-01,2024-02-01)}', '{"a": 1}', '{"a":1.0}', '{"b": 0, "a": 9}', '[10]', '[9]', '"a"', 'null', '$.a', '$.B', '<a/>', '<B></B>',
        'a=>1', 'B=>2, a=>1', 'a.b', 'a.B.c', 'a & b', 'a:1 B:2', '1&2', '9 .. 10', '(1,2),(3,4)',
        '978-0-393-04002-9', '0-393-04002-X', '1-234-56789-X', '979-0-060-11561-5', '1436-4522', '036000291452', '978-0-11-000222-4',
        'pg_class', 'pg_type', 'int4', 'text', 'now', 'pi', 'pi()', 'abs(int4)', '||/', '+(int4,int4)', 'english', 'simple', '"C"',
        'pg_catalog', 'public', 'pg_monitor', 'pg_read_all_data', 'pg_monitor=r/pg_monitor'
    ];
    it record;
    candidates text[];
    candidate text;
    literals text[];
BEGIN
    -- pg_surgery has no type, and beside it pgoutput follows no table.
    FOR it IN SELECT name FROM pg_available_extensions WHERE name <> 'pg_surgery' ORDER BY name LOOP
        BEGIN
            EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I CASCADE', it.name);
        EXCEPTION WHEN OTHERS THEN
            RAISE WARNING 'without %: %', it.name, SQLERRM;
        END;
    END LOOP;

    -- An array comes after its element.
    FOR it IN
        SELECT t.oid, t.oid::regtype::text AS type, t.typrelid, t.typtype, t.typcategory, element.oid AS element
        FROM pg_type t LEFT JOIN pg_type element ON element.typarray = t.oid
        WHERE t.typtype <> 'p' AND t.typisdefined AND t.typnamespace <> 'sample'::regnamespace
        ORDER BY element.oid IS NOT NULL, t.oid
    LOOP
        BEGIN
            EXECUTE format('CREATE TABLE sample.t%s (id int PRIMARY KEY, v %s)', it.oid, it.type);
        EXCEPTION WHEN invalid_table_definition THEN
            -- It holds a pseudo-type.
            CONTINUE;
        END;
        IF it.element IS NOT NULL THEN
            EXECUTE format('SELECT array_agg(format(''{%%s}'', v) ORDER BY id) FROM (SELECT id, CASE WHEN v::text IS NULL THEN ''NULL''
                ELSE ''"'' || regexp_replace(concat(v), ''["\\]'', ''\\\&'', ''g'') || ''"'' END v FROM sample.t%s) elements', it.element)
            INTO candidates;
            candidates := candidates || '{}'::text;
        ELSIF it.typtype = 'c' THEN
            SELECT ARRAY['(' || repeat(',', count(*)::int - 1) || ')', '(9' || repeat(',', count(*)::int - 1) || ')',
                '(10' || repeat(',', count(*)::int - 1) || ')', '(10,a)', '(9,B)']
            INTO candidates FROM pg_attribute WHERE attrelid = it.typrelid AND attnum > 0 AND NOT attisdropped;
        ELSE
            -- To a time, 'now' is another value at each reading.
            candidates := CASE WHEN it.type = 'regproc' THEN texts ELSE array_remove(texts, 'now') END;
        END IF;

        literals := '{}';
        FOREACH candidate IN ARRAY candidates LOOP
            BEGIN
                EXECUTE format('INSERT INTO sample.t%s VALUES (%s, %L)', it.oid, cardinality(literals) + 1, candidate);
                literals := literals || quote_literal(candidate);
            EXCEPTION WHEN OTHERS THEN
            END;
            EXIT WHEN cardinality(literals) = 20;
        END LOOP;
        EXECUTE format('INSERT INTO sample.t%s VALUES (0, NULL)', it.oid);
        INSERT INTO sample.types VALUES ('t' || it.oid, it.type, array_to_string(literals, E'\n'));

        CONTINUE WHEN it.element IS NOT NULL OR it.typtype = 'c';
        BEGIN
            EXECUTE format('CREATE TABLE sample.k%s (id int, v %s PRIMARY KEY)', it.oid, it.type);
            EXECUTE format('INSERT INTO sample.k%1$s SELECT * FROM sample.t%1$s WHERE id > 0 ORDER BY id ON CONFLICT DO NOTHING', it.oid);
            INSERT INTO sample.types VALUES ('k' || it.oid, it.type || ' as a key', array_to_string(literals, E'\n'));
        EXCEPTION WHEN undefined_object THEN
            -- It has no order.
        END;
    END LOOP;
END $$;
