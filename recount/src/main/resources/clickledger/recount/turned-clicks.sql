-- The clicks whose state differs between the period's two cuts. A click has a turn in each slice in which its voids changed.
SELECT *, if(sign < 0, 'voided', 'reinstated') AS change
FROM (
    SELECT * EXCLUDE (voided, verdict_id, changed_ms), -sum(voided)::BIGINT AS sign, arg_max(verdict_id, changed_ms) AS verdict_id
    FROM ${turns} WHERE ${in_part} GROUP BY ALL)
WHERE sign <> 0
