-- The words of docs/counting.md, for one period and one slice of stamps.

CREATE MACRO day_ms() AS 86400000::BIGINT;
CREATE MACRO lead_ms() AS 300000::BIGINT;
CREATE MACRO horizon_ms() AS day_ms() + lead_ms();
CREATE MACRO reach_ms() AS 60 * day_ms();

-- How long a verdict's key is held, as a verdict of this version of the rules sees it.
CREATE MACRO memory_ms(version) AS if(version = 1, reach_ms(), reach_ms() + 2 * day_ms());

CREATE MACRO may_name(void_ms, void_advertiser_id, click_event_time_ms, click_advertiser_id) AS
    click_event_time_ms >= void_ms - reach_ms() AND coalesce(void_advertiser_id = click_advertiser_id, true);

CREATE MACRO backfill_ms() AS 14 * day_ms();
CREATE MACRO is_valid(stamp_ms, event_time_ms, backfill) AS
    event_time_ms BETWEEN stamp_ms - if(backfill IS NULL, day_ms(), backfill_ms()) AND stamp_ms + lead_ms();

CREATE MACRO in_slice(stamp_ms) AS stamp_ms >= ${from_ms} AND stamp_ms < ${to_ms};

-- The later of period(event time) and period(stamp - grace) is this period. No slice reaches past the cut.
CREATE MACRO is_billed(stamp_ms, event_time_ms) AS
    in_slice(stamp_ms) AND event_time_ms < ${end_ms}
    AND (event_time_ms >= ${start_ms} OR stamp_ms >= ${previous_cut_ms});

CREATE MACRO hash_of(click_id) AS (hash(click_id) >> 1)::BIGINT;

CREATE MACRO partition_of(advertiser_id) AS advertiser_id % 1000003 * 618041 % 1000003 % 512;

-- The weight of a window in the digest that is compared with the ledger's.
CREATE MACRO window_mix(advertiser_id, ad_id, event_time_ms) AS
    (advertiser_id % 2147483647 * 741103597 + ad_id % 2147483647 * 887987685 + event_time_ms // 60000 * 332484803)
    % 2147483647;
CREATE MACRO window_weight(mix) AS (xor(mix, mix >> 13) * mix % 2147483647) | 1;

-- The weight of a row in the digests with which a click shard compares its own decisions.
CREATE MACRO row_weight(place, event_time_ms) AS window_weight(window_mix(place, event_time_ms, 0));

-- What takes "every valid attempt is a click that stays" to the truth: duplicates, voids and reinstatements.
CREATE TABLE corrections (
    advertiser_id BIGINT, ad_id BIGINT, event_time_ms BIGINT, clicks BIGINT, voided BIGINT, cost_micros BIGINT,
    duplicate_position BIGINT, source VARCHAR);

-- The clicks on which a void took effect or was withdrawn, last at changed_ms. The verdict is the first void that stands at
-- the slice's end, or else the last that was retracted.
CREATE TABLE turns (
    click_id VARCHAR, position BIGINT, stamp_ms BIGINT, advertiser_id BIGINT, ad_id BIGINT, event_time_ms BIGINT, cost_micros BIGINT,
    source VARCHAR, voided BIGINT, verdict_id VARCHAR, changed_ms BIGINT);

-- Sums of row_weight, for the voids that take effect less those that are withdrawn from a click.
CREATE TABLE matches (weight BIGINT);

-- Conflicts, and unmatched verdicts, which have a verdict id.
CREATE TABLE findings (
    position BIGINT, stamp_ms BIGINT, click_id VARCHAR, verdict_id VARCHAR, is_void BOOLEAN,
    advertiser_id BIGINT, ad_id BIGINT, cost_micros BIGINT,
    click_advertiser_id BIGINT, click_ad_id BIGINT, click_cost_micros BIGINT);
