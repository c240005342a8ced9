-- The ServerFacts, and each of $NAMES as the server cuts it to the length of a name.
--
-- The last argument of jsonb_set is true by default, and its stored tree shows at which end of a word that bit lies.
SELECT json_build_array(json_build_object(
    'major_version', current_setting('server_version_num')::int / 10000,
    'database', (SELECT oid::int8 FROM pg_database WHERE datname = current_database()),
    'user', (SELECT oid::int8 FROM pg_roles WHERE rolname = current_user),
    'keywords', ARRAY(SELECT word FROM pg_get_keywords() WHERE catcode <> 'U'),
    'money_locale', current_setting('lc_monetary'),
    'amounts', json_build_array(123456789::money::text, (-123456789)::money::text),
    'is_little_endian', EXISTS (SELECT FROM pg_proc WHERE oid = 3305 AND proargdefaults::text LIKE '%[ 1 0 %')
), ARRAY[$NAMES]::name[])
