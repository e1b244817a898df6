-- The ids that have a backfilled attempt and another. Their clicks may interleave, so each of their attempts is linked to its click.
CREATE OR REPLACE TABLE backfilled AS
    SELECT id_hash FROM attempt_history
    WHERE ${in_range} AND id_hash IN (SELECT id_hash FROM attempt_history WHERE backfill IS NOT NULL AND ${in_range})
    GROUP BY id_hash HAVING count(*) > 1;

-- A run is one backfilled attempt, or ordinary ones that follow each other within the horizon. Only its first can be a click.
CREATE OR REPLACE TABLE runs AS
    SELECT *, max(CASE WHEN starts THEN position END) OVER (PARTITION BY click_id, backfill IS NULL ORDER BY position) AS run,
        event_time_ms // horizon_ms() AS band
    FROM (
        SELECT *, backfill IS NOT NULL OR coalesce(
            stamp_ms - lag(stamp_ms) OVER (PARTITION BY click_id, backfill IS NULL ORDER BY position) > horizon_ms(), true) AS starts
        FROM attempt_history SEMI JOIN backfilled USING (id_hash)
        WHERE ${in_range});

-- The runs that start with a duplicate. All event times in a band are near each other, so an attempt can be the latest
-- near one only for the next in its own band and in the two beside it. An id's attempts are thus never compared each with each.
CREATE OR REPLACE TABLE repeats AS
    WITH pairs AS MATERIALIZED (
        SELECT a.run, e.run AS earlier_run, e.position, a.starts AND abs(a.event_time_ms - e.event_time_ms) <= horizon_ms()
            AND (a.backfill IS NOT NULL OR a.stamp_ms - e.stamp_ms <= horizon_ms()) AS is_repeat
        FROM (SELECT click_id, position, stamp_ms, event_time_ms, run, band + unnest([-1, 0, 1]) AS band FROM runs) e
        ASOF JOIN runs a ON e.click_id = a.click_id AND e.band = a.band AND e.position < a.position)
    SELECT run, arg_max(earlier_run, position) FILTER (is_repeat) AS earlier_run FROM pairs GROUP BY run HAVING bool_or(is_repeat);
