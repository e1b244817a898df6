-- The stamp from which an id's verdicts must be known. A click's first void may have waited a day for it, and may
-- repeat one whose key was still held.
SELECT id_hash, min(stamp_ms) - day_ms() - memory_ms(${rules_version}) AS first_ms, ${to_ms} AS last_ms
FROM (
    SELECT id_hash, stamp_ms FROM attempt_history WHERE id_hash IN (FROM judged)
    UNION ALL
    SELECT id_hash, stamp_ms FROM verdict_history)
GROUP BY id_hash
