-- Each line is a query, whose rows a replica must give as the source does.
SELECT jumble, to_tsvector('english', jumble) FROM texts ORDER BY id
SELECT markup, to_tsvector('simple', markup), ts_headline('simple', markup, 'cats', 'MinWords=30') FROM texts ORDER BY id
SELECT jumble, ts_headline('english', jumble || ' ' || markup, 'ab:*', 'MinWords=2, MaxWords=4, ShortWord=0') FROM texts ORDER BY id
SELECT jumble, plainto_tsquery('english', jumble), phraseto_tsquery('english', jumble), websearch_to_tsquery('english', jumble) FROM texts ORDER BY id
SELECT searched, websearch_to_tsquery('english', searched), websearch_to_tsquery('simple', searched) FROM texts ORDER BY id
SELECT asked, to_tsquery('english', asked), numnode(to_tsquery('english', asked)) FROM texts ORDER BY id
SELECT vector, q, vector @@ q, strip(vector) @@ q, (strip(to_tsvector('english', other)) || vector) @@ q FROM texts, to_tsquery('english', asked) AS q ORDER BY id
SELECT vector, q, ts_rank(vector, q), ts_rank_cd(vector, q), ts_rank_cd('{0.3, 0.2, 0.1, 0.9}', vector, q, id % 64) FROM texts, to_tsquery('english', asked) AS q ORDER BY id
SELECT prose, q, options, ts_headline('english'::regconfig, prose, q, options) FROM texts, to_tsquery('english', asked) AS q ORDER BY id
SELECT prose, ts_headline(prose, plainto_tsquery(other)), ts_headline(prose, 'rat', options) FROM texts ORDER BY id
SELECT prose, other, similarity(prose, other), word_similarity(other, prose), strict_word_similarity(other, prose), similarity(jumble, markup) FROM texts ORDER BY id
SELECT prose, other, other <% prose, prose %> other, other <<% prose, prose %>> other FROM texts ORDER BY id
SELECT prose, other, other <<-> prose, prose <->> other, other <<<-> prose, prose <->>> other FROM texts ORDER BY id
SET pg_trgm.word_similarity_threshold = 0.9; SELECT count(*) FROM texts WHERE other <% prose
SELECT code, unaccent(chr(code)), unaccent(chr(65281 + code % 94)) FROM characters ORDER BY code
SELECT unaccent('unaccent', prose), without_accents(other), unaccent('public.unaccent'::regdictionary, other) FROM texts ORDER BY id
SELECT length(to_tsvector('english', repeat('a', 3000) || ' cats ' || repeat('cats', 300))), to_tsvector('simple', repeat('a b ', 9000))
