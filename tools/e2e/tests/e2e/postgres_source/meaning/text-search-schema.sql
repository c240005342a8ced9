CREATE EXTENSION pg_trgm;
CREATE EXTENSION unaccent;
SELECT setseed(0.73);
CREATE FUNCTION pick(choices text) RETURNS text LANGUAGE plpgsql
AS $$ DECLARE each text[] := string_to_array(choices, '¦'); BEGIN RETURN each[1 + floor(random() * cardinality(each))]; END $$;
CREATE FUNCTION several(choices text, separator text, most int) RETURNS text LANGUAGE sql
AS $$ SELECT concat(string_agg(pick(choices), separator)) FROM generate_series(0, (random() * most)::int) $$;
CREATE FUNCTION a_query(depth int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    -- Replicas refuse a phrase that negates a chain of ANDs, so a deep part is not negated.
    RETURN pick(CASE WHEN depth < 2 THEN '¦¦¦!' ELSE '¦' END) || CASE WHEN random() * 3 > depth THEN pick('fat¦cats¦ra:*¦rats¦the¦fat:A¦well-known¦node.js¦sat:BD')
        ELSE '(' || a_query(depth - 1) || pick(' & ¦ & ¦ | ¦ | ¦ <-> ¦ <2> ¦ <0> ') || a_query(depth - 1) || ')' END;
END $$;
CREATE FUNCTION without_accents(text) RETURNS text IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT public.unaccent('public.unaccent', $1) $$;

CREATE TABLE texts (id int PRIMARY KEY, jumble text, markup text, prose text, other text, searched text, asked text, options text, vector tsvector);
INSERT INTO texts
SELECT id,
    several('a¦ab¦Com¦e¦E¦x¦1¦23¦.¦.¦.¦..¦-¦-¦_¦/¦/¦@¦:¦://¦:80¦+¦~¦ ¦,¦?¦é¦Ж¦—¦²¦中¦٣¦🙂¦a.io¦1.2¦' || U&'\0301¦\00AD¦\00A0¦\2003¦\FE0F', '', 14),
    several('<¦<¦>¦>¦<a¦</b¦/>¦ ¦ ¦x=¦"¦''¦\¦<!--¦-->¦-¦<!D¦<?x¦<script¦</script¦<STYLE>¦</style>¦&¦&#¦x1F¦9¦amp¦;¦é¦!¦cats¦' || U&'\2003', '', 12),
    several(words, ' ', 60), several(words, ' ', 2),
    several('fat¦cats¦the¦or¦OR¦ ¦ ¦ ¦ ¦-¦"¦"¦!¦(¦)¦&¦<¦:¦_¦''¦\¦é¦node.js¦ann@example.com¦' || U&'\2003', '', 12), a_query(3),
    pick('¦MaxWords=5, MinWords=2¦maxwords = 9 minwords=8,ShortWord=0¦MaxWords=3,MinWords=1,ShortWord=4')
        || pick('¦¦,MaxFragments=1¦, MaxFragments=3¦ HighlightAll=TRUE¦,HighlightAll=1,MaxFragments=2')
        || pick('¦,StartSel=[,StopSel=]¦ StartSel=''<em a=''''\\''''>'', FragmentDelimiter=" "" "')
FROM generate_series(1, $ROWS) AS id,
    concat('The¦fat¦Fat¦cats,¦sat¦on¦a¦rat¦rats.¦ran¦happily¦through¦gardens¦well-known¦42¦<br>¦&amp;¦node.js¦http://a.org/rats¦Größe¦über') AS words;
UPDATE texts SET vector = setweight(to_tsvector('english', other), 'A') || to_tsvector('english', prose);

-- Stop words, the ones on which editions of their lists differ, and words with the language's endings.
CREATE TABLE words (language text, word text, PRIMARY KEY (language, word));
INSERT INTO words SELECT DISTINCT language, word FROM (VALUES
    ('english', 'running generously ain won d y re the skies dying added'), ('arabic', 'الكتاب والمدرسة في running'),
    ('danish', 'og hestene undersøgelser bestemmelse'), ('dutch', 'het lichamelijke opheffingen ideeën'),
    ('finnish', 'olla taloissamme edeltäjien'), ('french', 'ils les le continuellement maisons Élégantes'),
    ('german', 'dass daß unsere unse Häuser aufeinanderfolgenden Straßen'), ('hungarian', 'első elsõ ők babaházakért'),
    ('italian', 'della abbandonarlo città'), ('norwegian', 'ikke havnedistriktene opplysningene'),
    ('portuguese', 'estar ser é não químicas informações'), ('romanian', 'absenţa copiilor şi'),
    ('russian', 'и ёлками важнейшими всё running the'), ('spanish', 'vosotros vosostros los rápidamente canción'),
    ('swedish', 'och klokheten jaktkarlarne'), ('turkish', 've kitaplarımızdan çocukmuşum')
) AS listed (language, words), string_to_table(words, ' ') AS word;

-- Every character that replicas take the accents from, up to the syllables of Hangul.
CREATE TABLE characters AS SELECT code FROM generate_series(128, 44100) AS code
WHERE code <@ ANY ('{"[128,170)", "[171,181)", "[182,186)", "[187,188)", "[191,384)", "[416,418)", "[431,433)", "[461,477)", "[512,540)",
    "[768,867)", "[902,903)", "[904,975)", "[1024,7424)", "[7680,7834)", "[7838,7839)", "[7840,7930)", "[8192,8261)", "[8360,8384)", "[8470,8471)",
    "[8482,8483)", "[8592,8723)", "[9472,10629)", "[11008,11264)", "[12288,12291)", "[12296,12306)", "[12320,13169)", "[44032,44100)"}'::int4range[]);
ALTER TABLE characters ADD PRIMARY KEY (code);
