-- The stamps, inclusive, at which an id's attempts must be known to judge the voids that have been gathered so far.

-- A void looks back for the horizon, and then waits.
SELECT id_hash, click_id, stamp_ms - horizon_ms() AS first_ms, stamp_ms + day_ms() AS last_ms, true AS is_whole
FROM verdict_history
WHERE is_void
UNION ALL
-- A click with a given event time was stamped while that time was valid.
SELECT id_hash, click_id, event_time_ms - lead_ms(), event_time_ms + day_ms(), true
FROM verdict_history
WHERE is_void AND event_time_ms BETWEEN stamp_ms - reach_ms() AND stamp_ms + lead_ms()
