-- The old days on which an id's attempts are needed, and were not looked up yet.
CREATE OR REPLACE TABLE wanted AS
    SELECT id_hash, day AS first_day, day AS last_day, if(bool_or(is_whole), NULL, click_id) AS ends_of, click_id
    FROM (
        SELECT id_hash, click_id, is_whole,
            unnest(range(first_ms // day_ms(), least(last_ms // day_ms(), ${last_old_day}) + 1)) AS day
        FROM needs
        WHERE first_ms <= ${last_old_ms}) n
    ANTI JOIN attempts_looked_up l ON n.click_id = l.click_id AND n.day = l.day AND l.is_whole >= n.is_whole
    GROUP BY id_hash, click_id, day;

INSERT INTO attempts_looked_up SELECT click_id, first_day, ends_of IS NULL FROM wanted;
