-- A click's first void may have waited a day for it, and may repeat one whose key was still held.
SELECT least(
    (SELECT min(stamp_ms) FROM attempt_history WHERE id_hash IN (FROM judged)),
    (SELECT min(stamp_ms) FROM verdict_history)) - day_ms() - memory_ms(${rules_version})
