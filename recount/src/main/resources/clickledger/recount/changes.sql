-- Rows that add up to what the period bills, and to the number of invalid attempts that it reports. Reading them
-- touches no click id.
CREATE OR REPLACE VIEW changes AS
    SELECT advertiser_id, ad_id, if(valid, event_time_ms, stamp_ms) AS event_time_ms, valid::BIGINT AS clicks,
        0::BIGINT AS voided, if(valid, cost_micros, 0) AS cost_micros, (NOT valid)::BIGINT AS invalid,
        NULL::BIGINT AS duplicate_position, source,
        CASE WHEN NOT valid AND event_time_ms < stamp_ms THEN cost_micros END AS too_old_micros
    FROM (SELECT *, is_valid(stamp_ms, event_time_ms, backfill) AS valid FROM ${attempts})
    WHERE if(valid, is_billed(stamp_ms, event_time_ms), in_slice(stamp_ms) AND stamp_ms >= ${previous_cut_ms})
    UNION ALL
    SELECT advertiser_id, ad_id, event_time_ms, clicks, voided, cost_micros, 0, duplicate_position, source, NULL FROM ${corrections};
