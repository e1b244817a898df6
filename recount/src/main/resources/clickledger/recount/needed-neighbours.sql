-- The stamps, inclusive, of the attempts whose event times may be within the horizon of a void's. Most voids give the
-- exact time of their id's first click, and need none. Ask this once needed-attempts.sql finds nothing more.
WITH firsts AS (
    SELECT click_id, min(position) AS position,
        arg_min(event_time_ms, position) AS event_time_ms, arg_min(advertiser_id, position) AS advertiser_id
    FROM attempt_history
    WHERE id_hash IN (FROM judged)
    GROUP BY click_id)
-- A backfill may bring such an attempt two weeks later, also to a void that has no time and still waits.
SELECT id_hash, click_id, coalesce(event_time_ms - horizon_ms() - lead_ms(), stamp_ms) AS first_ms,
    least(event_time_ms, stamp_ms) + horizon_ms() + backfill_ms() AS last_ms, true AS is_whole
FROM (
    FROM verdict_history
    WHERE is_void AND version > 1
        AND coalesce(event_time_ms BETWEEN stamp_ms - reach_ms() - 2 * horizon_ms() AND stamp_ms + 2 * horizon_ms(), true)) v
ANTI JOIN firsts c ON v.click_id = c.click_id AND v.event_time_ms = c.event_time_ms AND c.position < v.position
    AND may_name(v.stamp_ms, v.advertiser_id, c.event_time_ms, c.advertiser_id)
