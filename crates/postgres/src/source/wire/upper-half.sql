-- What each byte from 128 on stands for in the database's encoding, or NULL where it is no character.
DO $$ DECLARE characters text[]; BEGIN
    FOR byte IN 128..255 LOOP
        BEGIN
            characters[byte - 127] := convert_from(set_byte('\x00', 0, byte), current_setting('server_encoding'));
            PERFORM convert_to(characters[byte - 127], 'UTF8');
        EXCEPTION WHEN data_exception THEN
            characters[byte - 127] := NULL;
        END;
    END LOOP;
    PERFORM set_config('freshet.characters', to_json(characters)::text, false);
END $$;
SELECT current_setting('freshet.characters')
