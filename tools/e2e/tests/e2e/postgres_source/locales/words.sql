-- Short strings that tie at every level of a collation, and some names. The key is text too.
CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE COLLATION by_number (provider = icu, locale = 'en-u-kn-true');
CREATE TABLE words (
    w text PRIMARY KEY, id int, v varchar(20), c char(20),
    bytes text COLLATE "C", swedish text COLLATE "sv-x-icu", email text COLLATE any_case
);
SELECT setseed(0.5);
WITH alphabet AS (SELECT regexp_split_to_array('aAbB12 -_éÉßıİΣяЯ日한😀' || U&'\0301', '') AS letters),
drawn AS (
    SELECT string_agg(letters[1 + floor(random() * 21)::int], '') AS w
    FROM alphabet, generate_series(1, 900) AS n, generate_series(0, n % 5) GROUP BY n
    UNION SELECT unnest(ARRAY[
        '', 'adams', 'Baker', 'Émile', 'émile', 'André Fonseca', 'Åsa', 'Zorn', 'Ödön', 'STRASSE', 'straße', 'ΟΔΟΣ', 'ǅ',
        '1 A', '-1A', '12 B', '12B', '1-2B', 'item 9', 'item 10', '100%', 'a\b', '$+<', '٣', U&'a\00A0b', U&'\0085', 'ᾳ'
    ])
)
INSERT INTO words SELECT w, row_number() OVER (ORDER BY md5(w)), w, w, w, w, w FROM drawn;
