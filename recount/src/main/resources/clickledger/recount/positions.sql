-- What each file holds. The sum of the scrambled positions stands for their set, and is far cheaper to compare.
SELECT file_index, count(*), sum(residue * residue % 2147483647 * residue % 2147483647)::BIGINT,
    min(stamp_ms), max(stamp_ms)
FROM (SELECT file_index, position % 2147483647 AS residue, stamp_ms FROM ${rows})
GROUP BY file_index
