-- A publish whose evidence is not what release 0.2.0 wrote for its `recount` entries, if there is one.
WITH corrected AS (FROM ${entries} WHERE reason = 'recount'),
expected AS (
    SELECT c.publish, rank() OVER (ORDER BY c.publish) AS round, advertiser_id, ad_id, window_start_ms,
        format('the archive bills {} clicks, {} voided, {} micros; the ledger billed {} clicks, {} voided, {} micros',
            sum(e.clicks_delta)::VARCHAR, sum(e.voided_delta)::VARCHAR, sum(e.cost_delta_micros)::VARCHAR,
            (sum(e.clicks_delta) - c.clicks_delta)::VARCHAR, (sum(e.voided_delta) - c.voided_delta)::VARCHAR,
            (sum(e.cost_delta_micros) - c.cost_delta_micros)::VARCHAR) AS figures
    FROM corrected c JOIN ${entries} e USING (advertiser_id, ad_id, window_start_ms)
    WHERE e.publish <= c.publish
    GROUP BY c.publish, advertiser_id, ad_id, window_start_ms, c.clicks_delta, c.voided_delta, c.cost_delta_micros),
given AS (
    SELECT publish, round, advertiser_id, ad_id, window_start_ms,
        regexp_replace(evidence, '; recounted on nodes \[[-0-9, ]+\]( and \[[-0-9, ]+\])?$', '')
    FROM ${adjustments})
SELECT publish FROM ((FROM expected EXCEPT ALL FROM given) UNION ALL (FROM given EXCEPT ALL FROM expected)) LIMIT 1
