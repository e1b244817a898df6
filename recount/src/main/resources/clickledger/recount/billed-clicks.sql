-- The clicks among some attempts that the period bills.
SELECT *, 'billed' AS change, 1 AS sign, NULL::VARCHAR AS verdict_id
FROM (FROM ${attempts} WHERE is_valid(stamp_ms, event_time_ms, backfill) AND is_billed(stamp_ms, event_time_ms))
ANTI JOIN (
    SELECT duplicate_position AS position FROM ${duplicates}
    WHERE duplicate_position >= ${first_position} AND duplicate_position < ${end_position}) USING (position)
