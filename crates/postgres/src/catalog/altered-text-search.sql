-- Those of the configurations of text search that replicas have, which are no longer as initdb made them. It gives each of
-- 19 kinds of token one dictionary: the language's stemmer to the six kinds of words, and otherwise `simple`. In `russian`,
-- words of ASCII are English. The list also has `unaccent`, if any dictionary of that name is not the extension's own,
-- and behind its schema each of the source's own configurations that has the name of a built-in one.
SELECT coalesce(json_agg(name), '[]') FROM (
    SELECT name::text FROM unnest(
        '{simple, english, arabic, danish, dutch, finnish, french, german, hungarian, italian, norwegian, portuguese,
          romanian, russian, spanish, swedish, turkish}'::name[]
    ) AS name
    WHERE NOT (
        SELECT count(*) = 19 AND bool_and(mapseqno = 1 AND mapdict < $FIRST_OWN AND maptokentype NOT IN (12, 13, 14, 23) AND CASE
            WHEN name = 'simple' OR maptokentype NOT IN (1, 2, 10, 11, 16, 17) THEN dictname = 'simple' AND dictinitoption IS NULL
            ELSE concat(dictinitoption) = format(
                'language = %1$L' || CASE WHEN name IN ('arabic', 'romanian') THEN '' ELSE ', stopwords = %1$L' END,
                CASE WHEN name = 'russian' AND maptokentype IN (1, 11, 16) THEN 'english' ELSE name END
            )
        END)
        FROM pg_ts_config JOIN pg_ts_config_map ON mapcfg = pg_ts_config.oid JOIN pg_ts_dict ON pg_ts_dict.oid = mapdict
        WHERE cfgname = name AND pg_ts_config.oid < $FIRST_OWN
    )
    UNION
    SELECT dictname FROM pg_ts_dict JOIN pg_ts_template ON pg_ts_template.oid = dicttemplate
    WHERE dictname = 'unaccent' AND (tmplname <> 'unaccent' OR concat(dictinitoption) <> 'rules = ''unaccent''')
    UNION
    SELECT nspname || '.' || cfgname FROM pg_ts_config JOIN pg_namespace ON pg_namespace.oid = cfgnamespace
    WHERE pg_ts_config.oid >= $FIRST_OWN AND cfgname IN (SELECT cfgname FROM pg_ts_config WHERE oid < $FIRST_OWN)
) AS altered
