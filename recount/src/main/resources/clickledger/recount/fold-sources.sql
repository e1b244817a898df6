-- Adds up one shard's partial sums by source, and keeps the largest sources that fit. The others are the rest.
WITH sums AS (
    FROM (SELECT source, service_period, sum(COLUMNS('_clicks|_micros')) FROM ${sums} GROUP BY ALL)
    WHERE source IS NULL OR gross_clicks <> 0 OR gross_micros <> 0 OR voided_clicks <> 0 OR voided_micros <> 0),
known AS (
    SELECT source, count(*) AS days, sum(abs(gross_micros) + abs(voided_micros)) AS money
    FROM sums WHERE source IS NOT NULL GROUP BY source),
named AS (SELECT source FROM known QUALIFY sum(days) OVER (ORDER BY money DESC, source) <= ${max_rows})
SELECT named.source, if(named.source IS NULL, NULL, service_period) AS service_period,
    sum(gross_clicks)::BIGINT AS gross_clicks, sum(gross_micros)::DECIMAL(38, 0) AS gross_micros,
    sum(voided_clicks)::BIGINT AS voided_clicks, sum(voided_micros)::DECIMAL(38, 0) AS voided_micros
FROM sums LEFT JOIN named ON sums.source = named.source
GROUP BY 1, 2
ORDER BY 1 NULLS LAST, 2
