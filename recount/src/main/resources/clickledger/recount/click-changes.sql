COPY (
    SELECT click_id, advertiser_id, ad_id, make_timestamptz(event_time_ms * 1000) AS event_time,
        make_timestamptz(stamp_ms * 1000) AS received_at, cost_micros, source, change,
        sign::BIGINT AS clicks_delta, sign * cost_micros AS cost_delta_micros, verdict_id
    FROM changed)
TO ${file} (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, WRITE_BLOOM_FILTER false)
