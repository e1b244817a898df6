-- A click's first void may have waited a day for it, and may repeat one from 60 days before that.
SELECT least(
    (SELECT min(stamp_ms) FROM attempt_history WHERE id_hash IN (FROM judged)),
    (SELECT min(stamp_ms) FROM verdict_history)) - day_ms() - reach_ms()
