-- The rules for verdicts in docs/counting.md. Each row is judged by the version under which it was stored.

-- The verdicts that are neither duplicates nor rejected. A rejected one holds no key, so a key's verdicts must be
-- followed in order. Each step goes to the last duplicate that extends the key, or else to the first verdict after the key
-- has expired. That takes a step for each month or two, however often a verdict was repeated. Older
-- versions go first, since they see a key expire sooner.
CREATE OR REPLACE TABLE fresh AS
    WITH RECURSIVE steps AS (
        SELECT click_id, verdict_id, is_void,
            unnest(arg_min(struct_pack(is_fresh := true, position, stamp_ms, version, event_time_ms, advertiser_id), position))
        FROM verdicts ANTI JOIN ties USING (position)
        GROUP BY click_id, verdict_id, is_void
        UNION ALL
        SELECT click_id, verdict_id, is_void,
            unnest(arg_min(
                struct_pack(is_fresh := NOT is_held, position, stamp_ms, version, event_time_ms, advertiser_id),
                (version, if(is_held, -position, position))))
        FROM (
            SELECT click_id, verdict_id, is_void, v.position, v.stamp_ms, v.version,
                v.stamp_ms - last.stamp_ms <= memory_ms(v.version) AS is_held,
                if(is_held, last.event_time_ms, v.event_time_ms) AS event_time_ms,
                if(is_held, last.advertiser_id, v.advertiser_id) AS advertiser_id,
                v.version > 1 AND is_void AND (v.event_time_ms IS DISTINCT FROM last.event_time_ms
                    OR v.advertiser_id IS DISTINCT FROM last.advertiser_id) AS differs
            FROM verdicts v JOIN steps last USING (click_id, verdict_id, is_void)
            WHERE v.stamp_ms > last.stamp_ms)
        WHERE if(is_held, NOT differs, position NOT IN (FROM ties))
        GROUP BY click_id, verdict_id, is_void)
    SELECT * EXCLUDE (is_fresh) FROM steps WHERE is_fresh;

-- Each void that has an effect, with its click, when it takes effect, and when it is withdrawn.
CREATE OR REPLACE TABLE voids AS
    WITH fresh_voids AS (FROM fresh WHERE is_void),
    effective AS MATERIALIZED (FROM not_retracted(fresh_voids)),
    searching AS (FROM inexact SEMI JOIN effective USING (position)),
    found AS MATERIALIZED (
        SELECT v.*, coalesce(
            exact.position,
            nearest.click_position,
            CASE WHEN (v.version = 1 OR v.event_time_ms IS NULL) AND v.stamp_ms - latest.last_ms <= horizon_ms()
                AND may_name(v.stamp_ms, v.advertiser_id, latest.click_event_time_ms, latest.click_advertiser_id)
                THEN latest.click_position END) AS click_position
        FROM effective v
        ASOF LEFT JOIN judged_days latest ON v.click_id = latest.click_id AND v.position > latest.first_position
        LEFT JOIN nearest_clicks(searching) nearest ON v.position = nearest.position
        LEFT JOIN clicks exact ON v.click_id = exact.click_id AND v.event_time_ms = exact.event_time_ms
            AND v.position > exact.position
            AND may_name(v.stamp_ms, v.advertiser_id, exact.event_time_ms, exact.advertiser_id)),
    awaited AS (
        SELECT v.position, arg_min(a.click_position, a.position) AS click_position, min(a.stamp_ms) AS stamp_ms
        FROM (FROM found WHERE click_position IS NULL) v
        JOIN tries a ON v.click_id = a.click_id AND a.position > v.position
            AND if(a.backfill IS NULL, a.stamp_ms - day_ms(), a.event_time_ms - horizon_ms()) <= v.stamp_ms
        WHERE if(v.version = 1, a.is_click AND a.backfill IS NULL,
            coalesce(a.event_time_ms BETWEEN v.event_time_ms - horizon_ms() AND v.event_time_ms + horizon_ms(), true)
            AND may_name(v.stamp_ms, v.advertiser_id, a.click_event_time_ms, a.click_advertiser_id))
        GROUP BY v.position)
    SELECT v.position, v.stamp_ms, v.click_id, v.verdict_id,
        coalesce(v.click_position, awaited.click_position) AS click_position,
        coalesce(awaited.stamp_ms, v.stamp_ms) AS void_from_ms,
        CASE WHEN r.stamp_ms - v.stamp_ms <= reach_ms() THEN r.stamp_ms END AS retracted_ms
    FROM found v
    LEFT JOIN awaited ON v.position = awaited.position
    ASOF LEFT JOIN (FROM fresh WHERE NOT is_void) r
        ON v.click_id = r.click_id AND v.verdict_id = r.verdict_id AND v.position < r.position;

-- A click's changes within the slice add up to its state at the end less its state at the start. For a click of an
-- earlier period, only what is stamped from the previous cut on is billed to this one.
CREATE OR REPLACE TABLE turned AS
WITH stands AS (
    SELECT c.click_id, c.position, c.stamp_ms, c.advertiser_id, c.ad_id, c.event_time_ms, c.cost_micros, c.source,
        v.verdict_id, v.position AS void_position, v.void_from_ms,
        coalesce(v.retracted_ms, 9223372036854775807) AS void_to_ms,
        if(c.event_time_ms < ${start_ms}, greatest(${from_ms}, ${previous_cut_ms}), ${from_ms}) AS before_ms,
        if(c.event_time_ms < ${start_ms}, greatest(${to_ms}, ${previous_cut_ms}), ${to_ms}) AS after_ms
    FROM voids v JOIN clicks c ON c.position = v.click_position
    WHERE c.event_time_ms < ${end_ms})
SELECT click_id, position, stamp_ms, advertiser_id, ad_id, event_time_ms, cost_micros, source,
    bool_or(void_from_ms < after_ms AND void_to_ms >= after_ms)::INTEGER
    - bool_or(void_from_ms < before_ms AND void_to_ms >= before_ms)::INTEGER AS voided,
    arg_min(verdict_id, if(void_to_ms >= after_ms, (0, void_from_ms, void_position), (1, -void_to_ms, -void_position)))
        FILTER (void_from_ms < after_ms AND void_from_ms <= void_to_ms) AS verdict_id,
    max(if(void_to_ms < after_ms, void_to_ms, void_from_ms)) FILTER (void_from_ms < after_ms AND void_from_ms <= void_to_ms) AS changed_ms
FROM stands
GROUP BY click_id, position, stamp_ms, advertiser_id, ad_id, event_time_ms, cost_micros, source
HAVING changed_ms >= min(before_ms);

INSERT INTO turns FROM turned;
INSERT INTO corrections
SELECT advertiser_id, ad_id, event_time_ms, -voided, voided, -voided * cost_micros, NULL, source FROM turned WHERE voided <> 0;
DROP TABLE turned;

INSERT INTO matches
SELECT sum(row_weight(v.position, c.event_time_ms) * (
    is_billed(v.void_from_ms, c.event_time_ms)::INTEGER - coalesce(is_billed(v.retracted_ms, c.event_time_ms), false)::INTEGER))
FROM voids v JOIN clicks c ON c.position = v.click_position
WHERE coalesce(v.retracted_ms >= v.void_from_ms, true);

-- Verdicts whose day of waiting ended in vain, within both the slice and the period.
INSERT INTO findings BY NAME
FROM (
    SELECT position, stamp_ms, click_id, verdict_id, true AS is_void
    FROM voids
    WHERE (click_position IS NULL OR void_from_ms - stamp_ms > day_ms()) AND coalesce(retracted_ms - stamp_ms > day_ms(), true)
    UNION ALL
    SELECT r.position, r.stamp_ms, r.click_id, r.verdict_id, false
    FROM (FROM fresh WHERE NOT is_void) r
    ANTI JOIN (FROM fresh WHERE is_void) v ON r.click_id = v.click_id AND r.verdict_id = v.verdict_id
        AND v.position < r.position AND r.stamp_ms - v.stamp_ms <= reach_ms()
    ANTI JOIN (FROM verdicts WHERE is_void) n ON r.click_id = n.click_id AND r.verdict_id = n.verdict_id
        AND n.position > r.position AND n.stamp_ms - r.stamp_ms <= day_ms())
WHERE in_slice(stamp_ms + day_ms()) AND stamp_ms + day_ms() >= ${start_ms} AND stamp_ms + day_ms() < ${end_ms};
