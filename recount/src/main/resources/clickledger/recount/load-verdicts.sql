-- Of a verdict's repeats on one day, only the first and the last are kept, so a stuck sender takes no room. That is
-- exact unless the first is rejected and a later one is not. For ids where that may be so, all rows are loaded again.
INSERT INTO verdict_history
SELECT hash_of(click_id), click_id, unnest([first_position, last_position][:least(repeats, 2)]),
    unnest([first_ms, last_ms][:least(repeats, 2)]), verdict_id, is_void, event_time_ms, advertiser_id,
    if(version > ${rules_version}, error('a verdict was stored under rules that need a newer release'), version), repeats > 2
FROM (
    SELECT click_id, verdict_id, action = 'void' AS is_void, event_time_ms, advertiser_id, coalesce(rules_version, 1) AS version,
        if(${thinned}, stamp_ms // day_ms(), position) AS part, count(*) AS repeats,
        min(position) AS first_position, max(position) AS last_position, min(stamp_ms) AS first_ms, max(stamp_ms) AS last_ms
    -- Files of the first version lack two columns.
    FROM (FROM ${verdicts} UNION ALL BY NAME SELECT 0::BIGINT AS advertiser_id, 0::BIGINT AS rules_version WHERE false)
    WHERE stamp_ms < ${to_ms} AND hash_of(click_id) IN (FROM ${of_ids})
    GROUP BY ALL);
