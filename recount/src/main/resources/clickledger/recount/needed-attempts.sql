-- The stamps, inclusive, whose attempts must be known to judge the rows that have been gathered so far.
WITH needs (first_ms, last_ms) AS (
    -- An attempt may be a duplicate. That stops mattering where its click is out of every reach.
    SELECT stamp_ms - horizon_ms(), stamp_ms
    FROM attempt_history
    LEFT JOIN (SELECT id_hash, min(stamp_ms) AS first_verdict_ms FROM verdict_history GROUP BY id_hash) USING (id_hash)
    WHERE stamp_ms >= least(first_verdict_ms, ${from_ms}) - reach_ms() - lead_ms()
    UNION ALL
    -- A void looks back for the horizon, and then waits.
    SELECT stamp_ms - horizon_ms(), stamp_ms + day_ms() FROM verdict_history WHERE is_void
    UNION ALL
    -- A click with a given event time was stamped while that time was valid.
    SELECT event_time_ms - lead_ms(), event_time_ms + day_ms()
    FROM verdict_history
    WHERE is_void AND event_time_ms BETWEEN stamp_ms - reach_ms() AND stamp_ms + lead_ms())
SELECT min(first_ms), max(last_ms) FROM needs GROUP BY first_ms // 3600000
