-- A jsonb has its shorter keys first.
SELECT sizes, sizes -> 'größe', sizes ? 'length', sizes @> '{"größe": 4, "length": 5}' FROM parts
SELECT sizes - 'id', sizes - ARRAY['id'], sizes #- '{box, none}', jsonb_strip_nulls(sizes) FROM parts
SELECT sizes || '{"äääää1": 1}', jsonb_set(sizes, '{box, öö1}', '1'), jsonb_pretty(sizes) FROM parts
SELECT (sizes || '{}')::text = sizes::text, sizes = sizes::text::jsonb FROM parts
SELECT jsonb_build_object(label, 1, 'length', 2), to_jsonb(parts), jsonb_build_array(sizes) FROM parts
SELECT jsonb_object_agg(key, 1) FROM unnest(ARRAY['length', 'größe']) key
SELECT jsonb_object_keys('{"length": 1, "größe": 2}'::json::jsonb)
SELECT ARRAY['{"length": 1, "größe": 2}']::jsonb[]
?SELECT jsonb_build_object('größe', 1, 'length', 2) < jsonb_build_object('größe', 2, 'length', 1)
?SELECT jsonb_build_object('ä', 1, 'ö', 2)

-- Names are cut, and characters numbered, by the source's bytes.
SELECT row_to_json(named) FROM (SELECT 1 AS größe) named
?SELECT row_to_json(named) FROM (SELECT 1 AS öööööööööööööööööööööööööööööööaaaaaaaaa) named
?SELECT label ~ '[ä-ü]', label ~ '\u00f6' FROM parts
?SELECT decode(label, 'escape') FROM parts
