-- An attempt may be a duplicate. That stops mattering where its click is out of every reach. A day is shorter than
-- the horizon, so an id's first and last attempt of each day tell. A backfilled attempt is compared by event time, with each.
SELECT id_hash, click_id, if(backfill IS NULL, stamp_ms, event_time_ms - lead_ms()) - horizon_ms() AS first_ms,
    stamp_ms AS last_ms, backfill IS NOT NULL AS is_whole
FROM ${followed}
LEFT JOIN (SELECT id_hash, min(stamp_ms) AS first_verdict_ms FROM verdict_history GROUP BY id_hash) USING (id_hash)
WHERE stamp_ms >= least(first_verdict_ms, ${from_ms}) - reach_ms() - lead_ms()
