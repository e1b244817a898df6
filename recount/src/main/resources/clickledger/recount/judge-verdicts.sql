-- The numbers are those of the rules for verdicts in docs/counting.md.

-- 1. Duplicates have no effect of their own, but other verdicts see them.
CREATE OR REPLACE TABLE fresh AS
    SELECT * FROM (
        SELECT *,
            max(CASE WHEN is_void THEN stamp_ms END) OVER earlier AS previous_void_ms,
            max(CASE WHEN NOT is_void THEN stamp_ms END) OVER earlier AS previous_retraction_ms,
            min(CASE WHEN is_void THEN stamp_ms END) OVER later AS next_void_ms,
            min(CASE WHEN NOT is_void THEN stamp_ms END) OVER later AS next_retraction_ms
        FROM verdict_history
        WHERE ${in_range}
        WINDOW
            earlier AS (PARTITION BY click_id, verdict_id ORDER BY position
                ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING),
            later AS (PARTITION BY click_id, verdict_id ORDER BY position
                ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING))
    WHERE coalesce(stamp_ms - if(is_void, previous_void_ms, previous_retraction_ms) > reach_ms(), true);

-- 2 to 4. Each void that has an effect, with the click that it finds or waits for, and when it is withdrawn.
CREATE OR REPLACE TABLE voids AS
    WITH judged_tries AS MATERIALIZED (FROM tries WHERE id_hash IN (FROM judged)),
    clicks AS (FROM judged_tries WHERE is_click)
    SELECT v.position, v.stamp_ms, v.click_id, v.verdict_id,
        coalesce(
            named.position,
            CASE WHEN v.stamp_ms - latest.stamp_ms <= horizon_ms()
                AND v.stamp_ms - latest.click_event_time_ms <= reach_ms() THEN latest.click_position END,
            CASE WHEN awaited.stamp_ms - v.stamp_ms <= day_ms() THEN awaited.position END) AS click_position,
        CASE WHEN v.next_retraction_ms - v.stamp_ms <= reach_ms() THEN v.next_retraction_ms END AS retracted_ms
    FROM (FROM fresh WHERE is_void AND coalesce(stamp_ms - previous_retraction_ms > reach_ms(), true)) v
    ASOF LEFT JOIN judged_tries latest ON v.click_id = latest.click_id AND v.position > latest.position
    ASOF LEFT JOIN clicks awaited ON v.click_id = awaited.click_id AND v.position < awaited.position
    LEFT JOIN clicks named ON v.click_id = named.click_id AND v.event_time_ms = named.event_time_ms
        AND v.position > named.position AND named.event_time_ms >= v.stamp_ms - reach_ms();

-- A click's changes within the slice add up to its state at the end less its state at the start. For a click of an
-- earlier period, only what is stamped from the previous cut on is billed to this one.
INSERT INTO corrections
WITH spans AS (
    SELECT c.position, c.advertiser_id, c.ad_id, c.event_time_ms, c.cost_micros,
        greatest(v.stamp_ms, c.stamp_ms) AS void_from_ms,
        coalesce(v.retracted_ms, 9223372036854775807) AS void_to_ms,
        if(c.event_time_ms < ${start_ms}, greatest(${from_ms}, ${previous_cut_ms}), ${from_ms}) AS before_ms,
        if(c.event_time_ms < ${start_ms}, greatest(${to_ms}, ${previous_cut_ms}), ${to_ms}) AS after_ms
    FROM voids v JOIN tries c ON c.position = v.click_position
    WHERE c.event_time_ms < ${end_ms}),
turned AS (
    SELECT position, advertiser_id, ad_id, event_time_ms, cost_micros,
        bool_or(void_from_ms < after_ms AND void_to_ms >= after_ms)::INTEGER
        - bool_or(void_from_ms < before_ms AND void_to_ms >= before_ms)::INTEGER AS voided
    FROM spans
    GROUP BY ALL)
SELECT advertiser_id, ad_id, event_time_ms, -voided, voided, -voided * cost_micros FROM turned WHERE voided <> 0;

-- 5. Verdicts whose day of waiting ended in vain, within both the slice and the period.
INSERT INTO findings BY NAME
FROM (
    SELECT position, stamp_ms, click_id, verdict_id, true AS is_void
    FROM voids
    WHERE click_position IS NULL AND coalesce(retracted_ms - stamp_ms > day_ms(), true)
    UNION ALL
    SELECT r.position, r.stamp_ms, r.click_id, r.verdict_id, false
    FROM (FROM fresh WHERE NOT is_void) r
    ASOF LEFT JOIN (FROM fresh WHERE is_void) v
        ON r.click_id = v.click_id AND r.verdict_id = v.verdict_id AND r.position > v.position
    WHERE coalesce(r.stamp_ms - v.stamp_ms > reach_ms(), true) AND coalesce(r.next_void_ms - r.stamp_ms > day_ms(), true))
WHERE in_slice(stamp_ms + day_ms()) AND stamp_ms + day_ms() >= ${start_ms} AND stamp_ms + day_ms() < ${end_ms};
