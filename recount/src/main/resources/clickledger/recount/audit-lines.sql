-- An invoice line for which some given rows don't add up to the recount, if there is one.
SELECT advertiser_id, ad_id, service_period
FROM (
    SELECT advertiser_id, ad_id, service_period, sum(COLUMNS('clicks|voided|cost|weighted')) AS "\0"
    FROM (
        SELECT advertiser_id, ad_id, service_period, ${figures} FROM ${given}
        UNION ALL
        SELECT advertiser_id, ad_id, service_period, -COLUMNS('clicks|voided|cost|weighted')
        FROM (SELECT advertiser_id, ad_id, service_period, ${figures} FROM ${recounted}))
    WHERE ${in_part}
    GROUP BY advertiser_id, ad_id, service_period)
WHERE least(${figures}) <> 0 OR greatest(${figures}) <> 0
LIMIT 1
