INSERT INTO attempt_history
SELECT hash(click_id), click_id, position, stamp_ms, advertiser_id, ad_id, event_time_ms, cost_micros
FROM ${attempts}
WHERE is_valid(stamp_ms, event_time_ms) AND stamp_ms < ${to_ms} AND hash(click_id) IN (FROM suspects);
