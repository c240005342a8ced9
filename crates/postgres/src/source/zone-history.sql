-- When the session's time zone took each of its offsets, from $START to $END: found to the day, and then halved to the second.
WITH RECURSIVE days AS (
    SELECT at, east, lag(east) OVER (ORDER BY at) AS east_before
    FROM generate_series($START::int8, $END, 86400) AS at, date_part('timezone', to_timestamp(at)) AS east
), changes (before, after, east) AS (
    SELECT at - 86400, at, east FROM days WHERE east IS DISTINCT FROM east_before
    UNION ALL
    SELECT CASE WHEN is_after THEN before ELSE middle END, CASE WHEN is_after THEN middle ELSE after END, east
    FROM changes,
        LATERAL (SELECT (before + after) / 2 AS middle) AS halves,
        LATERAL (SELECT date_part('timezone', to_timestamp(middle)) = east AS is_after) AS sides
    WHERE after - before > 1
)
SELECT json_agg(json_build_array(after, east::int) ORDER BY after) FROM changes WHERE after - before = 1
