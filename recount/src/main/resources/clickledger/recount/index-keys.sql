-- The keys of one range of ids in a day's index. See ArchiveDay.
SELECT ((id_hash >> ${dropped_bits}) << ${slot_bits}) + ${first_slots}[file_index::BIGINT + 1] + file_row_number AS key
FROM (SELECT hash_of(click_id) AS id_hash, file_index, file_row_number FROM ${rows} WHERE ${in_day})
WHERE id_hash >> ${range_shift} = ${range}
ORDER BY key
