-- The ids whose verdicts may act within the slice: at once, by ending their wait, or by meeting a suspect.
CREATE TABLE judged AS
    SELECT DISTINCT id_hash FROM recent_verdicts
    WHERE in_slice(stamp_ms) OR stamp_ms + day_ms() < least(${to_ms}, ${end_ms}) OR id_hash IN (FROM suspects);

-- A duplicate that is billed to another period can still bring a waiting void to a click of this one.
INSERT INTO judged
    SELECT DISTINCT hash_of(click_id) AS id_hash FROM ${attempts}
    WHERE in_slice(stamp_ms) AND NOT is_billed(stamp_ms, event_time_ms)
        AND id_hash IN (SELECT id_hash FROM recent_verdicts EXCEPT FROM judged);

-- A backfilled attempt may repeat one from long before, and may end the wait of an old void.
INSERT INTO judged
    SELECT hash_of(click_id) AS id_hash FROM ${attempts} WHERE backfill IS NOT NULL AND in_slice(stamp_ms) AND ${in_range}
    EXCEPT FROM judged;

INSERT INTO suspects FROM judged;
