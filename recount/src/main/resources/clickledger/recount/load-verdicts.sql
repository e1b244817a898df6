-- Files of the first version lack the last two columns.
INSERT INTO verdict_history
SELECT hash_of(click_id), click_id, position, stamp_ms, verdict_id, action = 'void', event_time_ms, advertiser_id,
    if(rules_version > ${rules_version}, error('a verdict was stored under rules that need a newer release'),
        coalesce(rules_version, 1))
FROM (FROM ${verdicts} UNION ALL BY NAME SELECT 0::BIGINT AS advertiser_id, 0::BIGINT AS rules_version WHERE false)
WHERE stamp_ms < ${to_ms} AND hash_of(click_id) IN (FROM judged);
