-- The old days on which an id's verdicts are needed, and were not looked up yet.
CREATE OR REPLACE TABLE wanted AS
    SELECT id_hash, first_ms // day_ms() AS first_day, coalesce(from_day - 1, ${last_old_day}) AS last_day,
        NULL::VARCHAR AS ends_of
    FROM needs LEFT JOIN (SELECT id_hash, min(day) AS from_day FROM verdicts_looked_up GROUP BY id_hash) USING (id_hash)
    WHERE first_day <= last_day;

INSERT INTO verdicts_looked_up SELECT id_hash, first_day FROM wanted;
