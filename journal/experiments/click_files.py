"""Writes the same clicks as CSV, gzip, NDJSON and Parquet. It needs DuckDB.   click_files.py STEM ROWS FIRST_MS SPAN_MS [FORMAT...]"""
import sys
import duckdb

stem, rows, first_ms, span_ms = sys.argv[1], *map(int, sys.argv[2:5])
db = duckdb.connect()
db.sql(f"""CREATE TABLE clicks AS SELECT uuid()::VARCHAR AS click_id, (400000 ** random())::BIGINT AS advertiser_id, (3000000 * random())::BIGINT + 1 AS ad_id,
    make_timestamptz(1000 * ({first_ms} + i * {span_ms} // {rows})) AS event_time, (50000 + 2000000 * random())::BIGINT AS cost_micros,
    'pub-' || (20000 ** random())::BIGINT AS source FROM range({rows}) t(i)""")
text = "SELECT * REPLACE (strftime(event_time AT TIME ZONE 'UTC', '%Y-%m-%dT%H:%M:%S.%gZ') AS event_time) FROM clicks"
for kind in sys.argv[5:] or ["csv", "csv.gz", "ndjson", "parquet"]:
    db.sql(f"COPY ({'FROM clicks' if kind == 'parquet' else text}) TO '{stem}.{kind}'" + (" (FORMAT json)" if kind == "ndjson" else ""))
