-- What each file holds. The sum of the scrambled positions stands for their set, and is far cheaper to compare.
SELECT file_index, count(*), sum(residue * residue % 2147483647 * residue % 2147483647)::BIGINT,
    min(stamp_ms), max(stamp_ms), coalesce(sum(digest), 0), count(*) - count(digest)
FROM (SELECT file_index, position % 2147483647 AS residue, stamp_ms, ${digest} AS digest FROM ${rows})
GROUP BY file_index
