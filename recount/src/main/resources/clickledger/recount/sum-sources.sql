-- Some changes by source and service day. The sources that are not named make one row, whose keys are null.
SELECT if(is_named, source, NULL) AS source, if(is_named, ${service_period}, NULL) AS service_period,
    sum(clicks + voided)::BIGINT AS gross_clicks, sum(if(voided = 0, cost_micros, 0))::DECIMAL(38, 0) AS gross_micros,
    sum(voided)::BIGINT AS voided_clicks, sum(if(voided = 0, 0, -cost_micros))::DECIMAL(38, 0) AS voided_micros
FROM (
    SELECT *, ${is_named} AS is_named
    FROM (SELECT * REPLACE (coalesce(source, '') AS source) FROM changes WHERE invalid = 0))
GROUP BY 1, 2
