-- When the session's time zone took each of its offsets. It is asked on either side of each time in $1, every six days
-- from 2025 to 2040, where new rules appear, and less often from 1900 to $END. No zone has ever returned to an offset so
-- soon. Wherever two answers differ, the time between is halved to a second.
PREPARE zone_history (int8[]) AS
WITH RECURSIVE times (at) AS (
    SELECT -5364662400
    UNION ALL SELECT generate_series(-2208988800, 0, 150 * 86400)
    UNION ALL SELECT generate_series(0, 1735689600, 28 * 86400)
    UNION ALL SELECT generate_series(1735689600, 2208988800, 6 * 86400)
    UNION ALL SELECT generate_series($END, 2208988800, -150 * 86400)
    UNION ALL SELECT unnest($1) - 1
    UNION ALL SELECT unnest($1)
), samples AS (
    SELECT at, east, lag(at, 1, at - 1) OVER by_time AS at_before, lag(east) OVER by_time AS east_before
    FROM (SELECT at, date_part('timezone', to_timestamp(at)) AS east FROM times OFFSET 0) AS asked
    WINDOW by_time AS (ORDER BY at)
), changes (before, after, east) AS (
    SELECT at_before, at, east FROM samples WHERE east IS DISTINCT FROM east_before
    UNION ALL
    SELECT CASE WHEN is_after THEN before ELSE middle END, CASE WHEN is_after THEN middle ELSE after END, east
    FROM changes,
        LATERAL (SELECT (before + after) / 2 AS middle) AS halves,
        LATERAL (SELECT date_part('timezone', to_timestamp(middle)) = east AS is_after) AS sides
    WHERE after - before > 1
)
SELECT json_agg(json_build_array(after, east::int) ORDER BY after) FROM changes WHERE after - before = 1
