-- Each of the texts whose bytes are given, or NULL where it has no equivalent in UTF-8.
DO $$ DECLARE hex text; one text; texts text[]; BEGIN
    FOREACH hex IN ARRAY $BYTES::text[] LOOP
        BEGIN
            one := convert_from(decode(hex, 'hex'), getdatabaseencoding());
            PERFORM convert_to(one, 'UTF8');
            IF $BOTH_WAYS THEN
                one := CASE WHEN convert_from(convert_to(one, 'UTF8'), 'UTF8') = one THEN one END;
            END IF;
        EXCEPTION WHEN data_exception THEN
            one := NULL;
        END;
        texts := array_append(texts, one);
    END LOOP;
    PERFORM set_config('freshet.texts', to_json(texts)::text, true);
END $$;
SELECT current_setting('freshet.texts')
