INSERT INTO verdict_history
SELECT hash_of(click_id), click_id, position, stamp_ms, verdict_id, action = 'void', event_time_ms
FROM ${verdicts}
WHERE stamp_ms < ${to_ms} AND hash_of(click_id) IN (FROM judged);
