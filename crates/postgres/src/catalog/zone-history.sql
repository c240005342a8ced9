-- The session's time zone is asked for its offset at each time of a grid, and on either side of each time in $1.
-- If the digest of the answers is in $2, the result is its place there, from 1. One cast of an array gives them all, which
-- is ten times quicker than rows. Otherwise the result says when the zone took each of its offsets: wherever two answers
-- differ, the time between is halved to a second.
PREPARE zone_history (int8[], text[]) AS
WITH RECURSIVE asked (times) AS MATERIALIZED (
    SELECT $GRID::timestamptz[]
        || ARRAY(SELECT to_timestamp(unnest($1) - 1))
        || ARRAY(SELECT to_timestamp(unnest($1)))
), answers AS (
    SELECT date_part('epoch', at)::int8 AS at, date_part('timezone', at) AS east
    FROM (SELECT unnest(times) AS at FROM asked) AS times OFFSET 0
), samples AS (
    SELECT at, east, lag(at, 1, at - 1) OVER by_time AS at_before, lag(east) OVER by_time AS east_before
    FROM answers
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
SELECT coalesce(
    (SELECT to_json(array_position($2, encode(sha256(array_send(times::timestamp[])), 'hex'))) FROM asked),
    (SELECT json_agg(json_build_array(after, east::int) ORDER BY after) FROM changes WHERE after - before = 1))
