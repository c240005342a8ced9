-- The server's own values of the settings in $NAMES: the last in its files, or else the built-in one.
-- A setting that its command line may give is left out. set_config spells a value as SHOW does, and lasts
-- only for this statement's transaction.
SELECT coalesce(json_object_agg(name, CASE WHEN value IS NOT NULL THEN set_config(name, value, true) END), '{}')
FROM (
    SELECT name, coalesce((
        SELECT setting FROM pg_file_settings AS file
        WHERE lower(file.name) = lower(pg_settings.name) AND error IS NULL ORDER BY seqno DESC LIMIT 1
    ), boot_val) AS value
    FROM pg_settings
    WHERE name IN ($NAMES) AND strpos(translate(lower(pg_read_file('postmaster.opts')), '-', '_'), lower(name)) = 0
    OFFSET 0
) AS found
