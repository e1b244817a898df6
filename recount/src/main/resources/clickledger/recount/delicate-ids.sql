-- The ids whose thinned voids may have been rejected at first and taken later. That needs a key that was held for other
-- content until it expired, or a second click to tie with. A backfill can give it one at any stamp.
CREATE TABLE delicate AS
    WITH thinned AS MATERIALIZED (SELECT DISTINCT id_hash FROM verdict_history WHERE is_thinned AND is_void AND version > 1)
    SELECT id_hash FROM verdict_history SEMI JOIN thinned USING (id_hash) WHERE is_void
    GROUP BY id_hash, verdict_id
    HAVING max(stamp_ms) - min(stamp_ms) > reach_ms() AND count(DISTINCT (event_time_ms, advertiser_id)) > 1
    UNION
    SELECT id_hash FROM attempt_history
    WHERE id_hash IN (SELECT id_hash FROM verdict_history WHERE is_thinned AND event_time_ms IS NOT NULL INTERSECT FROM thinned)
    GROUP BY id_hash
    HAVING max(stamp_ms) - min(stamp_ms) > horizon_ms()
    UNION
    SELECT id_hash FROM attempt_history SEMI JOIN thinned USING (id_hash) WHERE backfill IS NOT NULL;

DELETE FROM verdict_history WHERE id_hash IN (FROM delicate);
