-- Invoice lines, from changes or from ledger entries. The weighted sums differ if a figure is in the wrong minute.
SELECT advertiser_id, ad_id, ${service_period} AS service_period,
    sum(clicks) AS clicks, sum(voided) AS voided, sum(cost_micros::HUGEINT) AS cost_micros,
    sum(weight * clicks) AS clicks_weighted, sum(weight * voided) AS voided_weighted,
    sum(weight * cost_micros::HUGEINT) AS cost_weighted
FROM (SELECT *, (hash(time_ms // 60000) >> 40)::BIGINT AS weight FROM ${rows})
GROUP BY ALL
