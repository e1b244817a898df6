-- Adds up tables by source, and keeps the largest sources that fit. A table with a rest may hide a part of any source that
-- it doesn't name, so such a source is partial.
WITH parts AS (
    FROM (SELECT part, source, service_period, sum(COLUMNS('_clicks|_micros')) FROM ${parts} GROUP BY ALL)
    WHERE source IS NULL OR gross_clicks <> 0 OR gross_micros <> 0 OR voided_clicks <> 0 OR voided_micros <> 0),
with_rest AS (SELECT part FROM parts WHERE source IS NULL),
known AS (
    SELECT source, count(DISTINCT service_period) AS days, sum(abs(gross_micros) + abs(voided_micros)) AS money,
        count(DISTINCT rest_part) < (SELECT count(*) FROM with_rest) AS is_partial
    FROM (SELECT *, if(part IN (FROM with_rest), part, NULL) AS rest_part FROM parts WHERE source IS NOT NULL)
    GROUP BY source),
named AS (SELECT source, is_partial FROM known QUALIFY sum(days) OVER (ORDER BY money DESC, source) <= ${max_rows})
SELECT named.source, if(named.source IS NULL, NULL, service_period) AS service_period,
    sum(gross_clicks)::BIGINT AS gross_clicks, sum(gross_micros)::DECIMAL(38, 0) AS gross_micros,
    sum(voided_clicks)::BIGINT AS voided_clicks, sum(voided_micros)::DECIMAL(38, 0) AS voided_micros,
    coalesce(bool_or(is_partial), false) AS is_partial
FROM parts LEFT JOIN named ON parts.source = named.source
GROUP BY 1, 2
ORDER BY 1 NULLS LAST, 2
