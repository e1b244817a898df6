-- The ids whose verdicts may act within the slice: at once, by ending their wait, or by meeting a suspect.
CREATE TABLE judged AS
    SELECT DISTINCT id_hash FROM recent_verdicts
    WHERE in_slice(stamp_ms) OR stamp_ms + day_ms() < least(${to_ms}, ${end_ms}) OR id_hash IN (FROM suspects);
INSERT INTO suspects FROM judged;
