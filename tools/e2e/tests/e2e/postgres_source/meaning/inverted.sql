-- Each line has an index, and the arguments of format() that draw a condition for it.
by_title: 'title LIKE %L', '%' || replace(a_text(2), '\', '\\') || '%'
by_title: 'title::text LIKE %L ESCAPE ''/''', pick('¦%¦_') || a_word() || pick('¦%¦/%%¦/_%¦\%')
by_title: 'title ILIKE %L', '%' || lower(replace(a_text(2), '\', '\\')) || pick('%¦%¦')
by_title: 'title ILIKE %L COLLATE "tr-x-icu"', '%' || a_word() || pick('i¦ı¦İ¦σ¦k¦') || '%'
by_title: 'title ILIKE ANY (ARRAY[%L, NULL, %L])', '%' || a_word() || '%', a_word() || '%'
by_title: 'title = %L OR starts_with(title, %L)', a_word(), a_word()
by_title: 'title ~ %L', pick('¦^¦\A') || a_word() || pick('¦$¦[- ]¦.*¦s?¦(ing|ner)¦(ing)*¦[st]+') || pick('¦¦|^cat$¦Dog¦\w')
by_title: 'title ~* %L', pick('¦^') || '(' || a_word() || '|' || a_word() || ')' || pick('¦$¦i¦k¦{1,2}¦σ')
by_title: 'title SIMILAR TO %L', '%(' || a_word() || '|cats)%'
by_upper_title: 'upper(title::text) LIKE upper(%L)', '%' || a_word() || '%'
by_body: 'body %% %L', plain_text(3)
by_body: '%L %% body AND body LIKE %L', plain_text(2), '%' || a_word() || '%'
by_body_words: 'to_tsvector(''english'', body) @@ websearch_to_tsquery(''english'', %L)', a_word() || pick(' ¦ or ¦ -') || a_word()
by_body_words: 'to_tsvector(''english''::regconfig, body) @@ plainto_tsquery(''english'', %L)', pick('filler¦the¦filler cats')
by_words: 'words @@ to_tsquery(''simple'', %L)', a_word() || pick('¦:*¦:A¦:B') || pick(' & ¦ | ¦ <-> ¦ & !¦ | !') || a_word()
by_words: '%L::tsquery @@ words AND room = %s', pick($$'it''s'¦a\\b¦'two words'¦$$ || repeat('long', 8) || pick('3¦3:*¦:*')), below(20)
by_words: 'words @@ %L AND room IN (%s, NULL, 3) AND words @@ ''long:*''', lower(a_word()), below(20)
by_stay: 'stay @> %L::timestamptz', a_time()
by_stay: 'stay && %L AND room = %s', a_stay(), below(20)
by_stay: 'stay %s %L::tstzrange', pick('@>¦<@¦&&¦<<¦>>¦-|-'), a_stay()
by_stay: '%L::tstzrange %s stay', a_stay(), pick('@>¦<@¦&&¦<<¦>>¦-|-')
by_sizes: 'sizes %s %L::numrange', pick('@>¦<@¦&&¦<<¦>>¦-|-'), some_sizes()
by_sizes: '%L::numeric <@ sizes', pick('0¦-0.25¦7.50000000000000000000001¦1e300¦NaN')
by_numbers: 'numbers %s %L::int8range', pick('@>¦<@¦&&¦<<¦>>¦-|-'), some_numbers()
by_period: 'tstzrange(opened, closed) @> %L::timestamptz', a_time()
by_opened: 'opened BETWEEN %1$L AND %1$L::timestamptz + interval ''1 day''', a_time()
by_closed: 'closed > %L::timestamptz + interval ''2000 hours'' AND room %s', a_time(), pick('IS NULL¦= 3¦< 2')
by_network: 'network %s %L', pick('<<¦<<=¦>>¦>>=¦&&¦='), a_network()
by_path: 'path %s %L::ltree', pick('@>¦<@'), a_path()
by_facts: 'facts ? %L OR facts @> hstore(%L, %L)', a_word(), a_word(), pick('1¦2')
by_facts: 'facts %s ARRAY[%L, NULL, %L]', pick('?|¦?&'), a_word(), a_word()
by_document: 'document @> %L', jsonb_build_object(a_word(), jsonb_build_array(below(9)))
by_document: 'document ?| ARRAY[%L, ''k''] AND tags %s ARRAY[%s, 3]', a_word(), pick('@>¦&&'), below(50)
