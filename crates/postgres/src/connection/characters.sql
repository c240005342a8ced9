-- The codes beyond ASCII in the database's encoding, and what each stands for. A code is left out unless it comes back from UTF-8 as it was.
DO $$
DECLARE
    ours name := getdatabaseencoding(); longest int := pg_encoding_max_length(pg_char_to_encoding(ours));
    code bigint; bytes bytea; one text; codes bigint[] := '{}'; texts text[] := '{}';
BEGIN
    FOR code IN
        SELECT generate_series(128, 255) WHERE longest = 1
        UNION ALL SELECT x'8e00'::int + generate_series(161, 254) WHERE longest = 3
        UNION ALL SELECT (shift::bigint << 16) + (high << 8) + low
        FROM generate_series(161, 254) AS high, generate_series(161, 254) AS low, (
            SELECT 0 WHERE longest > 1
            UNION ALL SELECT x'8f'::int WHERE longest = 3
            UNION ALL SELECT generate_series(x'8ea2'::int, x'8ea7'::int) WHERE longest = 4
        ) AS shifts (shift)
    LOOP
        bytes := decode(to_hex(code), 'hex');
        BEGIN
            one := CASE WHEN convert(convert(bytes, ours, 'UTF8'), 'UTF8', ours) = bytes THEN convert_from(bytes, ours) END;
        EXCEPTION WHEN data_exception THEN
            one := NULL;
        END;
        CONTINUE WHEN one IS NULL;
        codes := array_append(codes, code);
        texts := array_append(texts, one);
    END LOOP;
    PERFORM set_config('freshet.characters', json_build_array(codes, texts)::text, true);
END $$;
SELECT current_setting('freshet.characters')
