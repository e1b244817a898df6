-- What each file holds. The sum of the scrambled positions stands for their set, and is far cheaper to compare.
-- Here a text is its code, whose low bits are its CRC-32C.
SELECT file_index, count(*), sum(residue * residue % 2147483647 * residue % 2147483647)::BIGINT,
    min(stamp_ms), max(stamp_ms), ${digest}, count(*) FILTER (NOT ${in_shard})
FROM (SELECT file_index, position % 2147483647 AS residue, ${numbers} FROM ${rows})
GROUP BY file_index
