-- What the voids of one range of ids need to find their clicks. See "Finding a void's click" in docs/counting.md.

CREATE OR REPLACE VIEW verdicts AS FROM verdict_history WHERE ${in_range};

-- One id may have millions of attempts, so a void that needs no more looks only at its days.
CREATE OR REPLACE TABLE judged_days AS FROM day_clicks WHERE click_id_hash IN (FROM judged);
CREATE OR REPLACE TABLE clicks AS
    SELECT click_id, click_id_hash AS id_hash, click_position AS position, click_stamp_ms AS stamp_ms, click_event_time_ms AS event_time_ms,
        click_advertiser_id AS advertiser_id, click_ad_id AS ad_id, click_cost_micros AS cost_micros, click_source AS source
    FROM judged_days WHERE click_position = first_position;

CREATE OR REPLACE VIEW inexact AS
    FROM (FROM verdicts WHERE is_void AND version > 1 AND (event_time_ms IS NOT NULL OR id_hash IN (FROM backfilled))) v
    ANTI JOIN clicks c ON v.click_id = c.click_id AND v.event_time_ms = c.event_time_ms AND c.position < v.position
        AND may_name(v.stamp_ms, v.advertiser_id, c.event_time_ms, c.advertiser_id);

-- The event times of a click's attempts so far. Those of two clicks never overlap, and within a click they are at most
-- two horizons apart. So the nearest span belongs to the nearest attempt, and no void is compared with every attempt.
-- Only voids ask, so a stretch of positions that has none of the id's is one row, however many times its attempts have.
CREATE OR REPLACE MACRO long_stretch(place) AS place // 1048576;
CREATE OR REPLACE MACRO short_stretch(place) AS place // 1024;
CREATE OR REPLACE TABLE asking AS SELECT DISTINCT id_hash, long_stretch(position) AS long, short_stretch(position) AS short
    FROM inexact ANTI JOIN backfilled USING (id_hash);
CREATE OR REPLACE TABLE spans AS
    SELECT click_position, position,
        min(first_ms) OVER so_far AS earliest_ms, max(last_ms) OVER so_far AS latest_ms
    FROM (
        SELECT click_position, min(position) AS position, min(event_time_ms) AS first_ms, max(event_time_ms) AS last_ms
        FROM tries t
        LEFT JOIN (SELECT DISTINCT id_hash, long FROM asking) near ON t.id_hash = near.id_hash AND long_stretch(position) = near.long
        LEFT JOIN asking nearer ON t.id_hash = nearer.id_hash AND short_stretch(position) = nearer.short
        WHERE t.id_hash IN (SELECT id_hash FROM asking)
        GROUP BY click_position, long_stretch(position),
            if(near.long IS NULL, NULL, short_stretch(position)), if(nearer.short IS NULL, NULL, event_time_ms))
    WINDOW so_far AS (PARTITION BY click_position ORDER BY position);

-- A backfilled id's clicks may interleave, so their spans are cut at the position and at the event time of each of its voids.
CREATE OR REPLACE TABLE cuts AS SELECT id_hash, position, event_time_ms FROM inexact SEMI JOIN backfilled USING (id_hash);
CREATE OR REPLACE TABLE backfilled_spans AS
    SELECT click_position, min(a.position) AS position, max(stamp_ms) AS stamp_ms,
        min(a.event_time_ms) AS earliest_ms, max(a.event_time_ms) AS latest_ms
    FROM (
        SELECT id_hash, click_position, position, stamp_ms, event_time_ms
        FROM attempt_history JOIN (FROM judged_days WHERE click_id_hash IN (SELECT id_hash FROM cuts)) ON position = first_position) a
    ASOF JOIN cuts later ON a.id_hash = later.id_hash AND a.position < later.position
    ASOF LEFT JOIN (FROM cuts WHERE event_time_ms IS NOT NULL) below
        ON a.id_hash = below.id_hash AND a.event_time_ms >= below.event_time_ms
    GROUP BY click_position, later.position, below.event_time_ms;

CREATE OR REPLACE MACRO nearest_clicks(voids) AS TABLE
    WITH distances AS (
        SELECT v.position, s.click_position,
            greatest(s.earliest_ms - v.event_time_ms, v.event_time_ms - s.latest_ms, 0) AS distance_ms
        FROM query_table(voids) v
        JOIN clicks c ON v.click_id = c.click_id AND c.position < v.position
            AND may_name(v.stamp_ms, v.advertiser_id, c.event_time_ms, c.advertiser_id)
        ASOF JOIN spans s ON c.position = s.click_position AND v.position > s.position
        UNION ALL
        -- A backfilled id may have two clicks within a horizon of stamps.
        SELECT v.position, s.click_position, min(greatest(s.earliest_ms - v.event_time_ms, v.event_time_ms - s.latest_ms, 0))
        FROM query_table(voids) v
        JOIN clicks c ON v.click_id = c.click_id AND may_name(v.stamp_ms, v.advertiser_id, c.event_time_ms, c.advertiser_id)
        JOIN backfilled_spans s ON c.position = s.click_position AND s.position < v.position
        WHERE v.event_time_ms IS NOT NULL OR v.stamp_ms - s.stamp_ms <= horizon_ms()
        GROUP BY ALL)
    SELECT position, min(click_position) AS click_position, count(*) > 1 AS is_tie
    FROM (FROM distances QUALIFY distance_ms = min(distance_ms) OVER (PARTITION BY position))
    WHERE distance_ms <= horizon_ms()
    GROUP BY position;

CREATE OR REPLACE MACRO not_retracted(voids) AS TABLE
    FROM query_table(voids) v
    ANTI JOIN (FROM verdicts WHERE NOT is_void) r ON v.click_id = r.click_id AND v.verdict_id = r.verdict_id
        AND r.position < v.position AND v.stamp_ms - r.stamp_ms <= memory_ms(v.version);

-- The voids that are rejected if their key is free.
CREATE OR REPLACE TABLE ties AS
    WITH of_reused_ids AS (FROM inexact WHERE id_hash IN (SELECT id_hash FROM clicks GROUP BY id_hash HAVING count(*) > 1)),
    searching AS (FROM not_retracted(of_reused_ids))
    SELECT position FROM nearest_clicks(searching) WHERE is_tie;
