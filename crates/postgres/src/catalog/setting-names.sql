-- The names of settings that the stored expressions in $TREES may ask for.
-- A stored call of current_setting has its constant as a list of bytes, the first four being a length.
SELECT (SELECT string_agg(chr(byte), '') FROM unnest(bytes[5:]) AS byte WHERE byte BETWEEN 1 AND 127)
FROM $TREES, regexp_matches(tree::text, ':funcid (?:2077|3294) [^{]*\{CONST [^[]*\[ ([-0-9 ]+) \]', 'g') AS found,
    CAST(string_to_array(found[1], ' ') AS int[]) AS bytes
-- Any short text that has the form of a setting's name may reach current_setting through a helper. 46 is the dot.
UNION SELECT literal FROM (
    SELECT (SELECT string_agg(chr(byte), '') FROM unnest(bytes[5:]) AS byte WHERE byte BETWEEN 1 AND 127)
    FROM (
        SELECT DISTINCT split_part(split_part(node, '[ ', 2), ' ]', 1)
        FROM $TREES, unnest(string_to_array(tree::text, '{CONST :consttype ')) AS node
        WHERE split_part(node, ' ', 1) IN ('25', '1043') AND split_part(node, '}', 1) LIKE '%[ % 46 %]'
    ) AS constants (listed), CAST(string_to_array(listed, ' ') AS int[]) AS bytes
    WHERE length(listed) < 600
) AS literals (literal)
WHERE $IS_NAME
