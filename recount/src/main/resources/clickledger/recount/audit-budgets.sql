-- The first thing that is wrong with one ledger shard's campaigns, if there is one: its table, its advertiser and what it is.
-- The changes that earlier exports hold count too, so one that this export leaves out shows as a difference.
WITH
days AS (FROM ${days} WHERE ${in_part}),
totals AS (FROM ${totals} WHERE ${in_part}),
campaigns AS (SELECT DISTINCT * FROM (FROM ${campaigns} UNION ALL SELECT * EXCLUDE (place) FROM ${earlier_campaigns}) WHERE ${in_part}),
ads AS (SELECT DISTINCT * FROM (FROM ${ads} UNION ALL SELECT * EXCLUDE (place) FROM ${earlier_ads}) WHERE ${in_part}),
births AS (
    SELECT advertiser_id, campaign_id, min(first_stamp_ms) AS born_ms, min(zone) AS zone,
        min(zone) = max(zone) AND min(first_stamp_ms) = max(first_stamp_ms) AND min(stamp_ms) >= min(first_stamp_ms) AS is_sound,
        min(stamp_ms) FILTER (stamp_ms >= ${from_ms}) AS changed_ms
    FROM campaigns GROUP BY ALL),

-- A window belongs to the campaign that its ad had before its minute began, if that campaign existed then.
moves AS (SELECT advertiser_id, ad_id, stamp_ms, arg_max(campaign_id, number) AS campaign_id FROM ads GROUP BY ALL),
windows AS (
    SELECT advertiser_id, campaign_id, window_start_ms, sum(cost_delta_micros) AS cost
    FROM (
        SELECT e.advertiser_id, coalesce(m.campaign_id, 0) AS campaign_id, window_start_ms, cost_delta_micros
        FROM (FROM ${entries} WHERE ${in_part} AND advertiser_id IN (SELECT advertiser_id FROM births)) e
        ASOF LEFT JOIN moves m ON e.advertiser_id = m.advertiser_id AND e.ad_id = m.ad_id AND e.window_start_ms > m.stamp_ms)
    JOIN births USING (advertiser_id, campaign_id)
    WHERE born_ms < window_start_ms GROUP BY ALL),
added AS (
    SELECT w.advertiser_id, w.campaign_id, CASE WHEN window_start_ms < end_ms THEN day END AS day, sum(cost) AS cost
    FROM windows w ASOF LEFT JOIN days d ON w.advertiser_id = d.advertiser_id AND w.campaign_id = d.campaign_id AND window_start_ms >= start_ms
    GROUP BY ALL),

-- A day's limits are the highest that stood at any time in it.
spans AS (SELECT *, lead(stamp_ms) OVER (PARTITION BY advertiser_id, campaign_id ORDER BY number) AS until_ms FROM campaigns),
limits AS (
    SELECT advertiser_id, campaign_id, day,
        if(min(s.daily_micros) < 0, -1, max(s.daily_micros)) AS daily, if(min(s.lifetime_micros) < 0, -1, max(s.lifetime_micros)) AS lifetime,
        bool_or(stamp_ms < start_ms OR stamp_ms = first_stamp_ms) AS has_first
    FROM days d JOIN spans s USING (advertiser_id, campaign_id)
    WHERE stamp_ms < end_ms AND coalesce(until_ms >= start_ms, true) GROUP BY ALL),
chained AS (
    SELECT d.*, t.billed_before_micros - sum(d.billed_before_micros) OVER campaign + sum(d.billed_micros) OVER so_far - d.billed_micros AS earlier,
        count(*) OVER (PARTITION BY advertiser_id, campaign_id, day) AS copies
    FROM days d LEFT JOIN totals t USING (advertiser_id, campaign_id)
    WINDOW campaign AS (PARTITION BY advertiser_id, campaign_id), so_far AS (PARTITION BY advertiser_id, campaign_id ORDER BY day)),
grown AS (SELECT advertiser_id, campaign_id, sum(billed_micros - billed_before_micros) AS growth, min(day) AS first_day FROM days GROUP BY ALL),

-- Zones' rules change, so the borders are the seal's own. They must be those of a day, and the same throughout a zone.
known AS (
    SELECT advertiser_id, campaign_id, day, arg_max(end_ms, place) AS end_ms, arg_max(cost_micros, place) AS cost, arg_max(billed_micros, place) AS billed
    FROM ${earlier_days} WHERE ${in_part} GROUP BY ALL),
borders AS (
    SELECT zone, day, start_ms, end_ms, min(advertiser_id) AS advertiser_id
    FROM days JOIN births USING (advertiser_id, campaign_id) GROUP BY ALL),

faults(rank, name, advertiser_id, what) AS (
    SELECT 1, 'CAMPAIGNS', advertiser_id, 'campaign ' || campaign_id || ': its changes contradict each other'
    FROM campaigns JOIN births USING (advertiser_id, campaign_id)
    WINDOW own AS (PARTITION BY advertiser_id, campaign_id ORDER BY number)
    QUALIFY NOT is_sound OR version <= lag(version) OVER own OR stamp_ms < lag(stamp_ms) OVER own OR number = lag(number) OVER own
    UNION ALL
    SELECT 1, 'CAMPAIGN_ADS', advertiser_id, 'ad ' || ad_id || ': its changes contradict each other' FROM ads
    WINDOW own AS (PARTITION BY advertiser_id, ad_id ORDER BY number)
    QUALIFY version <= lag(version) OVER own OR stamp_ms < lag(stamp_ms) OVER own OR number = lag(number) OVER own
    UNION ALL
    SELECT 2, 'CAMPAIGN_DAYS', advertiser_id, zone || ' on ' || day || ': those are not the borders of that day' FROM borders
    WINDOW own AS (PARTITION BY zone ORDER BY day, start_ms)
    QUALIFY abs(start_ms - epoch_ms(day)) > 14 * 3600000 OR abs(end_ms - start_ms - 86400000) > 3 * 3600000
        OR day = lag(day) OVER own OR (day = lag(day) OVER own + 1 AND start_ms <> lag(end_ms) OVER own)
    UNION ALL
    SELECT 3, 'CAMPAIGN_DAYS', advertiser_id, 'campaign ' || campaign_id || coalesce(' on ' || day, '') || ': its cost differs from a fresh recount'
    FROM added FULL JOIN days USING (advertiser_id, campaign_id, day)
    WHERE day IS NULL OR coalesce(cost, 0) <> cost_micros - cost_before_micros
    UNION ALL
    SELECT 4, 'CAMPAIGN_DAYS', advertiser_id, 'campaign ' || campaign_id || ' on ' || day || ': its changes give other limits'
    FROM days LEFT JOIN limits USING (advertiser_id, campaign_id, day)
    WHERE (daily = daily_micros AND lifetime = lifetime_micros AND has_first) IS NOT TRUE
    UNION ALL
    SELECT 5, 'CAMPAIGN_DAYS', advertiser_id, 'campaign ' || campaign_id || ' on ' || day || ': it is not billed by its limits' FROM chained
    WHERE (copies = 1 AND earlier = earlier_micros
        AND billed_micros = least(cost_micros, nullif(daily_micros, -1), CASE WHEN lifetime_micros >= 0 THEN greatest(0, lifetime_micros - earlier) END)
        AND overdelivery_micros = cost_micros - billed_micros - (cost_before_micros - billed_before_micros)) IS NOT TRUE
    UNION ALL
    SELECT 6, 'CAMPAIGN_TOTALS', advertiser_id, 'campaign ' || campaign_id || ': its total is not that of its days'
    FROM totals LEFT JOIN grown USING (advertiser_id, campaign_id) WHERE billed_micros <> billed_before_micros + coalesce(growth, 0)
    UNION ALL
    SELECT 7, 'CAMPAIGN_TOTALS', advertiser_id, 'campaign ' || campaign_id || ': it does not carry over its total'
    FROM totals t FULL JOIN (FROM ${previous_totals} WHERE ${in_part}) p USING (advertiser_id, campaign_id)
    WHERE ${knows_previous} AND coalesce(t.billed_before_micros, 0) <> coalesce(p.billed_micros, 0)
    UNION ALL
    SELECT 8, 'CAMPAIGN_DAYS', advertiser_id, 'campaign ' || campaign_id || ' on ' || day || ': it does not go on from the earlier periods'
    FROM days LEFT JOIN known USING (advertiser_id, campaign_id, day)
    WHERE (cost IS NOT NULL OR start_ms >= ${knows_days_from_ms})
        AND (cost_before_micros <> coalesce(cost, 0) OR billed_before_micros <> coalesce(billed, 0))
    UNION ALL
    SELECT 9, 'CAMPAIGN_DAYS', advertiser_id, 'campaign ' || campaign_id || ' on ' || day || ': it is left out, though this period may change it'
    FROM (FROM known ANTI JOIN days USING (advertiser_id, campaign_id, day))
    LEFT JOIN grown USING (advertiser_id, campaign_id) LEFT JOIN births USING (advertiser_id, campaign_id)
    WHERE day >= first_day OR end_ms > changed_ms)

SELECT name, advertiser_id, what FROM faults ORDER BY rank, advertiser_id, what LIMIT 1
