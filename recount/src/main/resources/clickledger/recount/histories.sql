-- Only an id that repeats or has a verdict can differ from one plain click. Such ids are found by their hash, and
-- all that is known of them is gathered here. A collision only gathers more: what follows compares the ids themselves.
CREATE TABLE suspects (id_hash BIGINT);
CREATE TABLE attempt_history (
    id_hash BIGINT, click_id VARCHAR, position BIGINT, stamp_ms BIGINT,
    advertiser_id BIGINT, ad_id BIGINT, event_time_ms BIGINT, cost_micros BIGINT, source VARCHAR, backfill VARCHAR);
CREATE TABLE verdict_history (
    id_hash BIGINT, click_id VARCHAR, position BIGINT, stamp_ms BIGINT,
    verdict_id VARCHAR, is_void BOOLEAN, event_time_ms BIGINT, advertiser_id BIGINT, version BIGINT, is_thinned BOOLEAN);

-- The rows that come from no file that is read whole, as the archive has them. See OldRowSource.
CREATE TABLE old_attempts (
    position BIGINT, stamp_ms BIGINT, click_id VARCHAR,
    advertiser_id BIGINT, ad_id BIGINT, event_time_ms BIGINT, cost_micros BIGINT, source VARCHAR, backfill VARCHAR, batch INTEGER);
CREATE TABLE old_verdicts (
    position BIGINT, stamp_ms BIGINT, verdict_id VARCHAR, click_id VARCHAR,
    action VARCHAR, event_time_ms BIGINT, advertiser_id BIGINT, rules_version BIGINT, batch INTEGER);
CREATE TABLE attempts_looked_up (click_id VARCHAR, day BIGINT, is_whole BOOLEAN);
CREATE TABLE verdicts_looked_up (id_hash BIGINT, day BIGINT);

-- A verdict acts, or ends its wait, at most a day after its stamp.
CREATE TABLE recent_verdicts AS
    SELECT hash_of(click_id) AS id_hash, stamp_ms FROM ${verdicts}
    WHERE stamp_ms >= ${from_ms} - day_ms() AND stamp_ms < ${to_ms};
