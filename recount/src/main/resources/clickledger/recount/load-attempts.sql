SELECT id_hash, click_id, position, stamp_ms, advertiser_id, ad_id, event_time_ms, cost_micros, source, backfill
FROM (SELECT *, hash_of(click_id) AS id_hash FROM ${attempts}) SEMI JOIN suspects USING (id_hash)
WHERE is_valid(stamp_ms, event_time_ms, backfill) AND stamp_ms < ${to_ms};
