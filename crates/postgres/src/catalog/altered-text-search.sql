-- Those of the configurations of text search that replicas have, which are no longer as initdb made them. It gives each of
-- 19 kinds of token one dictionary: in `english` the stemmer to the six kinds of words, and otherwise `simple`.
SELECT coalesce(json_agg(name), '[]') FROM unnest('{english, simple}'::name[]) AS name
WHERE NOT (
    SELECT count(*) = 19 AND bool_and(mapseqno = 1 AND mapdict < $FIRST_OWN AND maptokentype NOT IN (12, 13, 14, 23) AND CASE
        WHEN name = 'english' AND maptokentype IN (1, 2, 10, 11, 16, 17)
        THEN concat(dictinitoption) = 'language = ''english'', stopwords = ''english'''
        ELSE dictname = 'simple' AND dictinitoption IS NULL
    END)
    FROM pg_ts_config JOIN pg_ts_config_map ON mapcfg = pg_ts_config.oid JOIN pg_ts_dict ON pg_ts_dict.oid = mapdict
    WHERE cfgname = name AND pg_ts_config.oid < $FIRST_OWN
)
