-- As many distinct positions within the segment as it has rows leave no gap.
SELECT count(*), min(stamp_ms), max(stamp_ms),
    coalesce(bit_count(bitstring_agg(
        CASE WHEN position BETWEEN ${first} AND ${last} THEN position END, ${first}::BIGINT, ${last}::BIGINT)), 0)
FROM (SELECT position, stamp_ms FROM ${attempts} UNION ALL SELECT position, stamp_ms FROM ${verdicts})
