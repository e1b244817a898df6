-- 5. Verdicts whose day of waiting ended in vain, within both the slice and the period.
WITH unmatched AS (
    SELECT stamp_ms FROM voids WHERE click_position IS NULL AND coalesce(retracted_ms - stamp_ms > day_ms(), true)
    UNION ALL
    SELECT r.stamp_ms
    FROM (FROM fresh WHERE NOT is_void) r
    ASOF LEFT JOIN (FROM fresh WHERE is_void) v
        ON r.click_id = v.click_id AND r.verdict_id = v.verdict_id AND r.position > v.position
    WHERE coalesce(r.stamp_ms - v.stamp_ms > reach_ms(), true) AND coalesce(r.next_void_ms - r.stamp_ms > day_ms(), true))
SELECT count(*) FROM unmatched
WHERE in_slice(stamp_ms + day_ms()) AND stamp_ms + day_ms() >= ${start_ms} AND stamp_ms + day_ms() < ${end_ms}
