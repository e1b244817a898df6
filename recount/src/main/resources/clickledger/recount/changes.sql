-- Rows that add up to what the period bills. Reading them touches no click id.
CREATE OR REPLACE VIEW changes AS
    SELECT advertiser_id, ad_id, event_time_ms, 1::BIGINT AS clicks, 0::BIGINT AS voided, cost_micros
    FROM ${attempts}
    WHERE is_valid(stamp_ms, event_time_ms) AND is_billed(stamp_ms, event_time_ms)
    UNION ALL
    SELECT advertiser_id, ad_id, event_time_ms, clicks, voided, cost_micros FROM ${corrections};
