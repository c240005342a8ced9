-- Random values of any type, alone and within every kind of container. opaque.rs says how to make each type's.

CREATE FUNCTION below(bound int8) RETURNS int8 RETURN floor(random() * bound);
CREATE FUNCTION one_of(VARIADIC choices text[]) RETURNS text RETURN choices[1 + below(cardinality(choices))];

-- Joins up to so many values of an expression.
CREATE FUNCTION some_of(expression text, separator text, least_count int, most int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    joined text;
BEGIN
    EXECUTE format('SELECT string_agg((%s)::text, %L) FROM generate_series(1, %s)',
                   expression, separator, least_count + below(most - least_count + 1)) INTO joined;
    RETURN coalesce(joined, '');
END $$;

-- It has all that any container quotes or escapes.
CREATE FUNCTION word() RETURNS text RETURN some_of(
    $$one_of('a', 'NULL', 'é', '𝄞', '"', '''', '\', ' ', ',', ';', ':', '(', ')', '[', ']', '{', '}', E'\n', E'\t', E'\013', E'\f', E'\001')$$,
    '', 0, 3);
CREATE FUNCTION finite() RETURNS float8 RETURN CASE below(3)
    WHEN 0 THEN below(200) - 100 WHEN 1 THEN random() * 360 - 180 ELSE (random() - 0.5) * 10 ^ (below(60) - 30) END;
CREATE FUNCTION any_float() RETURNS text
    RETURN CASE below(8) WHEN 0 THEN one_of('NaN', 'Infinity', '-Infinity', '-0', '5e-324', '1e15') ELSE finite()::text END;
CREATE FUNCTION any_number() RETURNS numeric RETURN CASE below(4)
    WHEN 0 THEN below(3) WHEN 1 THEN round(finite()::numeric, below(90)::int) ELSE finite()::numeric END;
CREATE FUNCTION any_point() RETURNS text RETURN format('(%s,%s)', any_float(), any_float());
CREATE FUNCTION any_time() RETURNS text RETURN CASE below(4)
    WHEN 0 THEN one_of('infinity', '-infinity', '4713-01-01 BC', '294276-12-31 23:59:59.999999', '293900-02-28')
    ELSE (timestamp '2000-01-01' + (random() - 0.5) * interval '6000 years')::text END;
CREATE FUNCTION any_range(low text, high text) RETURNS text RETURN CASE below(8) WHEN 0 THEN 'empty' ELSE format(
    '%s%s,%s%s', one_of('[', '('), one_of(low, low, low, ''), one_of(high, high, high, ''), one_of(']', ')')) END;
CREATE FUNCTION in_quotes(content text) RETURNS text RETURN '"' || regexp_replace(content, '["\\]', '\\\&', 'g') || '"';
CREATE FUNCTION lexeme() RETURNS text RETURN '''' || regexp_replace('w' || word(), '[''\\]', '\\\&', 'g') || '''';

CREATE FUNCTION any_query(depth int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN CASE
    WHEN depth = 0 OR below(5) = 0 THEN lexeme() || one_of('', '', ':*', ':A', ':*BD', ':ABCD')
    WHEN below(5) = 0 THEN '!' || any_query(depth - 1)
    ELSE format('(%s %s %s)', any_query(depth - 1), one_of('&', '|', '<->', '<0>', '<12>'), any_query(depth - 1))
END; END $$;

CREATE FUNCTION label() RETURNS text RETURN repeat('a', 1 + below(17)::int) || one_of('', '', '*', '@', '%*@');
CREATE FUNCTION any_label_query(depth int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN CASE
    WHEN depth = 0 OR below(5) = 0 THEN label()
    WHEN below(4) = 0 THEN '!' || any_label_query(depth - 1)
    ELSE format('( %s %s %s )', any_label_query(depth - 1), one_of('&', '|'), any_label_query(depth - 1))
END; END $$;

CREATE FUNCTION any_json(depth int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN CASE
    WHEN depth = 0 OR below(4) = 0 THEN one_of('null', 'true', 'false', any_number()::text, to_json(word())::text)
    WHEN below(2) = 0 THEN '[' || some_of(format('any_json(%s)', depth - 1), ',', 0, 3) || ']'
    ELSE '{' || some_of(format($e$to_json(word()) || ':' || any_json(%s)$e$, depth - 1), ',', 0, 3) || '}'
END; END $$;

CREATE FUNCTION path_condition(depth int, root text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN CASE below(least(depth, 1) * 4 + 4)
    WHEN 0 THEN format('exists (%s)', path_value(depth, root))
    WHEN 1 THEN format('%s starts with %s', path_value(depth, root), one_of('"a"', '$x'))
    WHEN 2 THEN format('%s like_regex "^a\\d"%s', path_value(depth, root), one_of('', ' flag "i"', ' flag "smq"', ' flag "xq"'))
    WHEN 3 THEN format('%s %s %s', path_value(depth, root), one_of('==', '!=', '<', '>', '<=', '>='), path_value(depth, root))
    WHEN 4 THEN format('!(%s)', path_condition(depth - 1, root))
    WHEN 5 THEN format('(%s) is unknown', path_condition(depth - 1, root))
    ELSE format('(%s) %s (%s)', path_condition(depth - 1, root), one_of('&&', '||'), path_condition(depth - 1, root))
END; END $$;

CREATE FUNCTION path_value(depth int, root text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    version int := current_setting('server_version_num')::int / 10000;
    accessors text[] := ARRAY['.a', '.' || to_json(word()), '.*', '[*]', '.**', '.**{2}', '.**{last}', '.**{1 to last}',
        '.**{last to 3}', '.**{0 to 4}', '.type()', '.size()', '.abs()', '.floor()', '.ceiling()', '.double()', '.keyvalue()',
        '.datetime()', '.datetime("HH24")', '[last]', '[1, 2 to last - 1]'];
BEGIN
    IF version >= 17 THEN
        accessors := accessors || '{.bigint(), .boolean(), .date(), .decimal(), .decimal(4), ".decimal(4,-2)", .integer(),
            .number(), .string(), .time(), .time(2), .time_tz(), .time_tz(1), .timestamp(3), .timestamp_tz(), .timestamp_tz(0)}';
    END IF;
    IF version >= 19 THEN
        accessors := accessors || ARRAY['.replace("a", "b")', '.lower()', '.upper()', '.ltrim()', '.ltrim("x")', '.rtrim("y")',
            '.btrim()', '.initcap()', '.split_part(",", 2)'];
    END IF;
    RETURN CASE CASE WHEN depth <= 0 THEN 0 ELSE below(9) END
        WHEN 0 THEN one_of(root, root, '$', '$x', 'null', 'true', 'false', abs(any_number())::text, to_json(word())::text)
        WHEN 1 THEN format('(%s) %s (%s)', path_value(depth - 1, root), one_of('+', '-', '*', '/', '%'), path_value(depth - 1, root))
        WHEN 2 THEN format('%s(%s)', one_of('+', '-'), path_value(depth - 1, root))
        WHEN 3 THEN format('(%s) ? (%s)', path_value(depth - 1, root), path_condition(depth - 1, '@'))
        WHEN 4 THEN format('(%s)[%s]', path_value(depth - 1, root), path_value(depth - 1, root))
        WHEN 5 THEN format('(%s)%s', path_condition(depth - 1, root), one_of(VARIADIC accessors))
        ELSE format('(%s)%s%s', path_value(depth - 1, root), one_of(VARIADIC accessors), one_of(VARIADIC accessors))
    END;
END $$;

-- PostGIS's text for a shape. `axes` is '', 'Z', 'M' or 'ZM'.
CREATE FUNCTION any_shape(axes text, depth int, kinds int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    spot text := format($e$some_of('random() * 80', ' ', %1$s, %1$s)$e$, 2 + length(axes));
    corner text := some_of(spot, '', 1, 1);
    ring text := format($e$format('(%%s,%%s,%%1$s)', %L, some_of(%L, ',', 2, 4))$e$, corner, spot);
    rings text := format($e$'(' || some_of(%L, ',', 1, 3) || ')'$e$, ring);
    patch text := format('((%s,%s,%1$s))', corner, some_of(spot, ',', 2, 2));
    arc text := format('(%s,%s,%1$s)', corner, some_of(spot, ',', 1, 1));
    kind int := 1 + below(kinds);
BEGIN
    RETURN format('%s %s ', (ARRAY['POINT', 'LINESTRING', 'POLYGON', 'MULTIPOINT', 'MULTILINESTRING', 'MULTIPOLYGON',
        'GEOMETRYCOLLECTION', 'CIRCULARSTRING', 'COMPOUNDCURVE', 'CURVEPOLYGON', 'MULTICURVE', 'MULTISURFACE',
        'POLYHEDRALSURFACE', 'TRIANGLE', 'TIN'])[kind], axes) || CASE
        WHEN below(6) = 0 OR kind = 7 AND depth = 0 THEN 'EMPTY'
        WHEN kind = 1 THEN '(' || corner || ')'
        WHEN kind IN (2, 4) THEN some_of(ring, '', 1, 1)
        WHEN kind IN (3, 5, 11) THEN some_of(rings, '', 1, 1)
        WHEN kind IN (6, 12) THEN '(' || some_of(rings, ',', 1, 3) || ')'
        WHEN kind = 7 THEN '(' || some_of(format('any_shape(%L, %s, %s)', axes, depth - 1, kinds), ',', 1, 3) || ')'
        WHEN kind = 8 THEN arc
        WHEN kind IN (9, 10) THEN format('(CIRCULARSTRING %s %s)', axes, arc)
        WHEN kind = 14 THEN patch
        ELSE format('(%s,%1$s)', patch)
    END;
END $$;

-- Makes the table `of_NAME`, which has no key, so a delete works only if the stream and the copy agree on a row's bytes.
-- Also makes `fill_NAME(count)`. The expression may give text that is no value, and is then tried again.
CREATE PROCEDURE add_type(name text, type text, expression text) LANGUAGE plpgsql AS $outer$ BEGIN EXECUTE format($$
    CREATE FUNCTION any_%1$s_value() RETURNS %2$s LANGUAGE plpgsql AS $f$ BEGIN
        FOR attempt IN 1..200 LOOP
            BEGIN RETURN (%3$s)::text::%2$s; EXCEPTION WHEN data_exception OR syntax_error THEN END;
        END LOOP;
        RAISE 'no value of %1$s';
    END $f$;
    CREATE FUNCTION maybe_%1$s() RETURNS %2$s RETURN CASE WHEN below(8) > 0 THEN any_%1$s_value() END;
    CREATE DOMAIN one_%1$s AS %2$s;
    CREATE DOMAIN list_%1$s AS one_%1$s[];
    CREATE FUNCTION any_%1$s_list() RETURNS list_%1$s LANGUAGE plpgsql AS $f$
    DECLARE
        list one_%1$s[] := '{}';
        first int := below(3) - 1;
    BEGIN
        FOR place IN first..first + below(4) - 1 LOOP list[place] := maybe_%1$s(); END LOOP;
        RETURN CASE WHEN below(4) = 0 AND cardinality(list) > 0 THEN ARRAY[list, list] ELSE list END;
    END $f$;
    CREATE TYPE row_%1$s AS (flag bool, one %2$s, gone int8, small int2, list list_%1$s, note text);
    ALTER TYPE row_%1$s DROP ATTRIBUTE gone;
    CREATE FUNCTION any_%1$s_row() RETURNS row_%1$s
        RETURN ROW(below(2) = 0, maybe_%1$s(), 7, any_%1$s_list(), nullif(word(), 'a'))::row_%1$s;
    CREATE TABLE of_%1$s (id serial, flag bool, one %2$s, domain one_%1$s, plain %2$s[], lists list_%1$s[], whole row_%1$s, wholes row_%1$s[]);
    ALTER TABLE of_%1$s REPLICA IDENTITY FULL;
    CREATE PROCEDURE fill_%1$s(count int) LANGUAGE sql AS $f$
        INSERT INTO of_%1$s (flag, one, domain, plain, lists, whole, wholes)
        SELECT true, maybe_%1$s(), maybe_%1$s(), any_%1$s_list(), ARRAY[any_%1$s_list()::list_%1$s, NULL]::list_%1$s[],
               any_%1$s_row(), ARRAY[any_%1$s_row(), NULL]
        FROM generate_series(1, count)
    $f$;
$$, name, type, expression); END $outer$;
