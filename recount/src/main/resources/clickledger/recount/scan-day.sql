-- The wanted ids' rows of one day, without an index. Old files of verdicts lack two columns.
INSERT INTO found
WITH of_day AS (FROM wanted WHERE ${day} BETWEEN first_day AND last_day)
SELECT unnest([arg_min(fields, position), arg_max(fields, position)][:least(count(*), 2)], recursive := true)
FROM (
    SELECT struct_pack(${columns}) AS fields, position, click_id, hash_of(click_id) AS id_hash
    FROM (FROM ${rows} UNION ALL BY NAME FROM ${no_rows})
    WHERE ${in_day})
SEMI JOIN of_day USING (id_hash)
GROUP BY click_id, if(id_hash IN (SELECT id_hash FROM of_day WHERE ends_of IS NULL), position, NULL)
