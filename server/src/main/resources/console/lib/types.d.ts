/** The answers of the HTTP API, as `exact-json.js` reads them: ids and times are strings, and money is a bigint. */
declare namespace Api {
  type Role = "ingest" | "advertiser" | "fraud" | "finance" | "spend" | "credits" | "budgets" | "operator";
  type PeriodState = "open" | "closing" | "sealed";
  type Step = "minute" | "hour" | "day" | "month";
  type Reason = "on_time" | "late" | "fraud" | "reinstated" | "recount";

  interface Paged {
    next_cursor: string | null;
  }
  interface Identity {
    name: string;
    role: Role;
    advertiser_id: string | null;
    advertiser_ids: string[];
  }
  interface Offset {
    from_ms: number;
    offset_ms: number;
  }
  interface Billing {
    zone: string;
    grace_ms: number;
    currency: string;
    currency_digits: number;
    first_period: string;
  }

  interface Status {
    now: string | null;
    watermark: string | null;
    node: number;
    cluster_id: string;
    manual_clock: boolean;
    billing: Billing;
    next_seal: { period: string; state: PeriodState; cut: string; waiting_for: string[] } | null;
    nodes: Node[];
    shards: Shard[];
  }
  interface Node {
    id: number;
    state: "ready" | "catching_up" | "down";
    url: string;
    zone: string;
    avoided: { kind: "slow" | "draining" | "stopping"; detail: string } | null;
  }
  interface Shard {
    shard: string;
    leader: number | null;
    voters: number[];
    serving: number[];
    computing: number[];
    warming: number[];
    watermark: string | null;
  }

  /** `clicks` and `cost_micros` are net of voids. */
  interface Totals {
    clicks: number;
    voided: number;
    cost_micros: bigint;
  }
  interface Window extends Totals {
    start: string;
    revision?: number;
    revised: boolean;
    watermark: string;
  }
  interface Counts extends Paged {
    watermark: string;
    windows: Window[];
  }
  interface Ad extends Totals {
    ad_id: string;
  }
  interface Ads extends Paged {
    watermark: string;
    ads: Ad[];
  }

  interface Entry extends Totals {
    entry_id: string;
    advertiser_id: string;
    ad_id: string;
    window_start: string;
    revision: number;
    reason: Reason;
    clicks_delta: number;
    voided_delta: number;
    cost_delta_micros: bigint;
    billing_period: string;
    watermark: string;
    recorded_at: string;
  }

  interface Reconciliation {
    attempts: number;
    invalid: number;
    too_old?: number | null;
    too_old_cost_micros?: bigint | null;
    duplicates: number;
    conflicts: number;
    voided: number;
    prior_period_clicks: number;
    prior_period_cost_micros: bigint;
    clicks: number;
    cost_micros: bigint;
    unmatched_verdicts: number;
    fast_path_clicks: number;
    fast_path_cost_micros: bigint;
    adjustments: number;
    adjusted_clicks: number;
    adjusted_cost_micros: bigint;
  }
  interface Period {
    period: string;
    state: PeriodState;
    waiting_for: string[];
    start: string;
    end: string;
    cut: string;
    clicks?: number;
    cost_micros?: bigint;
    credit_count?: number;
    credits_micros?: bigint;
    overdelivery_micros?: bigint;
    recount?: Reconciliation;
    seal_hash?: string;
    previous_seal_hash?: string;
  }
  interface RunningTotal extends Totals {
    watermark: string;
    credits_micros: bigint;
    overdelivery_micros?: bigint;
    day_before: Totals;
    rises: AdvertiserChange[];
    falls: AdvertiserChange[];
  }
  interface AdvertiserChange extends Totals {
    advertiser_id: string;
    day_before: Totals;
    change_micros: bigint;
  }
  interface BilledLater {
    billing_period: string;
    sealed: boolean;
    invoice: { number: number } | null;
  }
  interface AfterSeal {
    watermark: string;
    invoice: { number: number } | null;
    invoiced: Totals;
    now: Totals;
    changes: (BilledLater & { reason: Reason; clicks_delta: number; cost_delta_micros: bigint })[];
    credits: (BilledLater & { kind: string; credit_count: number; credits_micros: bigint })[];
    overdelivery: (BilledLater & { overdelivery_micros: bigint })[];
  }
  interface Statement extends Totals {
    final: boolean;
    credits_micros: bigint;
    overdelivery_micros?: bigint;
    amount_due: bigint;
    invoices: Invoice[];
  }

  interface Invoice extends Totals {
    series: string;
    number: number;
    advertiser_id: string;
    period: string;
    currency: string;
    credit_count: number;
    credits_micros: bigint;
    overdelivery_micros?: bigint;
    amount_due: bigint;
    rounding_micros: bigint;
  }
  interface Overdelivery {
    campaign_id: string;
    day: string;
    amount_micros: bigint;
  }
  interface Limits {
    daily_micros: bigint | null;
    lifetime_micros: bigint | null;
  }
  interface CampaignSpend {
    campaign_id: string;
    day_ends_at: string;
    cost_micros: bigint;
    daily_left_micros: bigint | null;
    lifetime_left_micros: bigint | null;
  }
  interface Campaign extends CampaignSpend, Limits {
    zone: string;
    day: string;
    overdelivery_micros: bigint;
    lifetime_billed_micros: bigint;
  }
  interface Campaigns {
    campaigns: Campaign[];
    watermark: string;
    next_cursor: string | null;
  }
  interface CampaignDay extends Limits {
    day: string;
    earlier_micros: bigint;
    cost_micros: bigint;
    billed_micros: bigint;
    overdelivery_micros: bigint;
  }
  interface CampaignDays {
    spend: CampaignSpend;
    watermark: string;
    days: CampaignDay[];
  }
  interface CampaignChange extends Limits {
    zone: string;
    received_at: string;
    author: string | null;
  }
  interface Credit {
    number: number;
    credit_id: string;
    advertiser_id: string;
    amount_micros: bigint;
    kind: string;
    reason: string | null;
    public_reason: string | null;
    ad_id: string | null;
    service_period: string | null;
    billing_period: string;
    author: string | null;
    received_at: string;
  }
  interface Line extends Totals {
    ad_id: string;
    service_period: string;
  }

  interface Attempt {
    backfill?: string | null;
    received_at: string;
    status: string;
    click_id: string;
    advertiser_id: string;
    ad_id: string;
    event_time: string;
    cost_micros: bigint;
    source: string | null;
  }
  interface Verdict {
    received_at: string;
    status: string;
    code: string | null;
    verdict_id: string;
    click_id: string;
    action: "void" | "retract";
    reason: string | null;
    public_reason: string | null;
    event_time: string | null;
    advertiser_id: string | null;
    author: string;
    click_event_time?: string | null;
  }
  interface Story {
    click_id: string;
    attempts: Attempt[];
    verdicts: Verdict[];
    void: boolean;
    event_time: string | null;
    window_start: string | null;
    billing_period: string | null;
    late: boolean | null;
  }

  interface LineWindow extends Totals {
    start: string;
  }
  interface Cause {
    change: "on_time" | "late" | "void" | "reinstate";
    at: string;
    salt: string;
    click_id: string;
    event_time: string;
    received_at: string;
    cost_micros: bigint;
    source: string | null;
    verdict: {
      verdict_id: string;
      action: "void" | "retract";
      reason: string | null;
      public_reason: string | null;
      received_at: string;
      author: string | null;
    } | null;
  }
  interface SaltPart extends Totals {
    salt: string;
    changes: number;
  }
  interface Revision extends Paged {
    entry: Entry;
    complete: boolean;
    evidence: string | null;
    salts: SaltPart[];
    causes: Cause[];
  }
  interface Change {
    cause: Cause;
    billing_period: string;
    published: boolean;
    entry: Entry | null;
    sealed: boolean;
    /** Null also for a role that may not read invoices. */
    invoice: Invoice | null;
  }
  interface ClickChain {
    changes: Change[];
  }

  interface Conflict {
    click_id: string;
    received_at: string;
    advertiser_id: string;
    ad_id: string;
    cost_micros: bigint;
    click_advertiser_id: string;
    click_ad_id: string;
    click_cost_micros: bigint;
  }
  interface Unmatched {
    verdict_id: string;
    click_id: string;
    action: string;
    received_at: string;
  }

  interface Criteria {
    from: string;
    to: string;
    advertiser_id?: string | null;
    ad_id?: string | null;
    source?: string | null;
    backfill?: string | null;
    max_clicks_per_minute?: number | null;
    reason?: string | null;
    public_reason?: string | null;
  }
  interface Rule extends Criteria {
    rule_id: number;
    state: "applying" | "watching" | "done" | "failed" | "retracting" | "retracted";
    voided_clicks: number;
    voided_cost_micros: bigint;
    withdrawn_clicks: number | null;
    withdrawn_cost_micros: bigint | null;
    checked_through: string | null;
    problem: string | null;
    created_at: string;
    created_by: string;
    retracted_at: string | null;
    retracted_by: string | null;
    retraction_reason: string | null;
    retraction_public_reason: string | null;
  }
  interface PeriodPreview {
    period: string;
    clicks: number;
    cost_micros: bigint;
    sealed: boolean;
  }
  interface Preview {
    clicks: number;
    cost_micros: bigint;
    already_void: number;
    already_void_cost_micros: bigint | null;
    periods: PeriodPreview[];
  }

  /** What is null is out of reach. Counters are totals. */
  interface Health {
    healthy: boolean;
    node: number;
    now: string | null;
    measured_at: string;
    checks: { name: string; ok: boolean; problems: string[] }[];
    nodes: NodeHealth[];
    bad_links: BadLink[];
    click_shards: ShardHealth<ClickFigures>[];
    ledger_shards: ShardHealth<LedgerFigures>[];
    hot_ads: HotAd[];
    mends: Mend[];
  }
  interface BadLink {
    from: number;
    to: number;
    via: number;
    cause: "silent" | "slow";
  }
  interface Mend {
    shard: string;
    node: number;
    kind: string;
    count: number;
    last_at: string;
    last_detail: string;
  }
  interface NodeHealth extends Node {
    disk_free_bytes: number | null;
    disk_low: boolean | null;
    clock_agrees: boolean | null;
    refused_requests: number | null;
  }
  interface ShardHealth<Figures> {
    shard: string;
    leader: number | null;
    figures: Figures | null;
  }
  interface ClickFigures {
    attempts: number;
    clicks: number;
    duplicates: number;
    invalid: number;
    late: number;
    salted: number;
    verdicts: number;
    refused_items: number;
    outbox_bytes: number;
    unarchived_segments: number;
    refusing: string | null;
  }
  interface LedgerFigures {
    watermark: string;
    lag_ms: number | null;
    entries: number;
    pending_bytes: number;
    applied_bytes: number;
    last_checkpoint_ms: number;
    stored_bytes: number;
  }
  interface HotAd {
    advertiser_id: string;
    ad_id: string;
    share: number;
    salts: { shard: string; share: number }[];
  }
}

/** What may go into an element. A string always becomes text. */
type Content = Node | string | null | undefined | false | Content[];

/** The parameters of an address. Those with no value are left out. */
type Query = Record<string, string | number | null | undefined>;

/** One showing of a page. */
interface Visit {
  path: string;
  /** The values of the path's variables, in order. */
  values: string[];
  query: Record<string, string | undefined>;
  /** Aborted when the reader leaves the page. */
  signal: AbortSignal;
}

interface Column<Row> {
  title: string;
  cell: (row: Row) => Content;
  /** Numbers are set flush right, and free text may wrap. */
  kind?: "number" | "text";
}
