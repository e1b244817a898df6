-- A day is shorter than the horizon, so of an id's attempts on one day only the first can be a click. Ordering days
-- rather than attempts keeps an id that is retried without end from filling the memory.
CREATE OR REPLACE TABLE days AS
    SELECT click_id, day, first_position, last_ms,
        max(CASE WHEN starts_with_click THEN first_position END) OVER by_day AS click_position
    FROM (
        SELECT *, coalesce(first_ms - lag(last_ms) OVER (PARTITION BY click_id ORDER BY day) > horizon_ms(), true)
            AS starts_with_click
        FROM (
            SELECT click_id, stamp_ms // day_ms() AS day, min(position) AS first_position,
                min(stamp_ms) AS first_ms, max(stamp_ms) AS last_ms
            FROM attempt_history
            WHERE ${in_range} AND id_hash NOT IN (FROM backfilled)
            GROUP BY ALL))
    WINDOW by_day AS (PARTITION BY click_id ORDER BY day);

CREATE OR REPLACE TABLE day_clicks AS
    SELECT d.click_id, id_hash AS click_id_hash, day, first_position, last_ms,
        click_position, stamp_ms AS click_stamp_ms, event_time_ms AS click_event_time_ms,
        advertiser_id AS click_advertiser_id, ad_id AS click_ad_id, cost_micros AS click_cost_micros, source AS click_source
    FROM days d JOIN attempt_history ON position = click_position
    WHERE ${in_range};

-- Each attempt of a backfilled id gets a day of its own, with a negative number.
INSERT INTO day_clicks
    SELECT a.click_id, a.id_hash, -1 - a.position, a.position, a.stamp_ms,
        c.position, c.stamp_ms, c.event_time_ms, c.advertiser_id, c.ad_id, c.cost_micros, c.source
    FROM runs a LEFT JOIN repeats USING (run) JOIN runs c ON c.position = coalesce(earlier_run, a.run);
DROP TABLE runs;

-- Every gathered attempt of one range of ids, with the click that it is or repeats.
CREATE OR REPLACE VIEW tries AS
    SELECT * EXCLUDE (day, click_id_hash, first_position, last_ms), position = click_position AS is_click
    FROM (
        SELECT *, if(id_hash IN (FROM backfilled), -1 - position, stamp_ms // day_ms()) AS day
        FROM attempt_history WHERE ${in_range})
    JOIN day_clicks USING (click_id, day);

INSERT INTO corrections
SELECT advertiser_id, ad_id, event_time_ms, -1, 0, -cost_micros, position, source
FROM tries
WHERE NOT is_click AND is_billed(stamp_ms, event_time_ms);

INSERT INTO findings BY NAME
SELECT position, stamp_ms, click_id, advertiser_id, ad_id, cost_micros, click_advertiser_id, click_ad_id, click_cost_micros
FROM tries
WHERE is_billed(stamp_ms, event_time_ms) AND stamp_ms - click_stamp_ms <= reach_ms()
    AND (advertiser_id <> click_advertiser_id OR ad_id <> click_ad_id OR cost_micros <> click_cost_micros);
