-- Every gathered attempt of one range of ids, with the click that it is or repeats.
CREATE OR REPLACE TABLE tries AS
    SELECT * EXCLUDE (click), unnest(click)
    FROM (
        SELECT *, last_value(CASE WHEN is_click THEN {
                'click_position': position, 'click_stamp_ms': stamp_ms, 'click_event_time_ms': event_time_ms,
                'click_advertiser_id': advertiser_id, 'click_ad_id': ad_id, 'click_cost_micros': cost_micros
            } END IGNORE NULLS) OVER (PARTITION BY click_id ORDER BY position) AS click
        FROM (
            SELECT *, coalesce(
                stamp_ms - lag(stamp_ms) OVER (PARTITION BY click_id ORDER BY position) > horizon_ms(), true) AS is_click
            FROM attempt_history
            WHERE ${in_range}));

INSERT INTO corrections
SELECT advertiser_id, ad_id, event_time_ms, -1, 0, -cost_micros
FROM tries
WHERE NOT is_click AND is_billed(stamp_ms, event_time_ms);

INSERT INTO findings BY NAME
SELECT position, stamp_ms, click_id, advertiser_id, ad_id, cost_micros, click_advertiser_id, click_ad_id, click_cost_micros
FROM tries
WHERE is_billed(stamp_ms, event_time_ms) AND stamp_ms - click_stamp_ms <= reach_ms()
    AND (advertiser_id <> click_advertiser_id OR ad_id <> click_ad_id OR cost_micros <> click_cost_micros);
