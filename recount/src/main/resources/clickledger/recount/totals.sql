-- The cost is weighed in two parts, because a weight times a cost can pass 63 bits.
SELECT ${keys}, sum(clicks), sum(voided), sum(cost_micros),
    sum(weight * clicks), sum(weight * voided), sum(weight * (cost_micros & 1048575)), sum(weight * (cost_micros >> 20)),
    sum(invalid) AS invalid, count(too_old_micros) AS too_old, coalesce(sum(too_old_micros), 0) AS too_old_sum
FROM (
    SELECT *, window_weight(mix) AS weight
    FROM (SELECT *, window_mix(advertiser_id, ad_id, event_time_ms) AS mix FROM changes WHERE ${filter}))
GROUP BY ALL
