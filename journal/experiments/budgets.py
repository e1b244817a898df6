"""The rules of docs/internals/budgets.md.

    python3 budgets.py [HISTORIES]           checks them
    python3 budgets.py --cases HISTORIES     prints the stories and so many random histories with their bills, for BudgetHistoriesTest

`definition` meters raw clicks one by one, from scratch. `close` is a ledger shard's incremental seal, and `verify` an auditor's check.
The three share no rule. Then come the rejected rules, each with a story, and the race of a currency's setting with clicks.
One advertiser; times are seconds, and money is micros. Which attempts are clicks, and when they are void, is taken as given.
"""
import random
import sys
from collections import Counter, defaultdict, deque, namedtuple
from datetime import date, datetime
from fractions import Fraction
from functools import cache
from zoneinfo import ZoneInfo

HOUR, DAY, NONE, CENT = 3600, 86400, float("inf"), 10_000  # NONE: no limit
ZONES = ["UTC", "Asia/Kathmandu", "Asia/Kolkata", "Australia/Lord_Howe", "America/St_Johns", "America/Santiago",
         "America/Havana", "Pacific/Chatham", "Pacific/Kiritimati", "Pacific/Pago_Pago"]
FIRST_DAYS = [date(2027, *d).toordinal() for d in [(3, 11), (4, 1), (9, 2), (9, 23), (9, 30), (11, 4)]]  # clocks change 3 days on

Click = namedtuple("Click", "ad time stamp cost flips", defaults=[()])  # flips: the stamps at which it turns void, and back
Limits = namedtuple("Limits", "zone daily lifetime")
Sent = namedtuple("Sent", "arrives key version value clock_error", defaults=[0])  # key: ("ad", id) or ("campaign", id)
Change = namedtuple("Change", "stamp key version value")
Entry = namedtuple("Entry", "period ad minute cost reason stamp")
History = namedtuple("History", "first days clicks sent credits faults zone grace delay", defaults=[(), (), "UTC", 22500, 0])
Row = namedtuple("Row", "campaign day daily lifetime earlier cost billed cost_before billed_before")
Statement = namedtuple("Statement", "period rows totals overdelivery balance due statements_read")


@cache
def start(zone, day):
    return int(datetime.fromordinal(day).replace(tzinfo=ZoneInfo(zone)).timestamp())


def day_of(zone, time):
    """By the days' borders, which the shard has logged."""
    near = time // DAY + date(1970, 1, 1).toordinal()
    return next(day for day in (near + 1, near, near - 1) if start(zone, day) <= time)


def cut(h, period):
    return start(h.zone, period + 1) + h.grace


# ---------------------------------------------------------------- the definition

@cache
def local_day(zone, time):
    return datetime.fromtimestamp(time, ZoneInfo(zone)).toordinal()


def definition(clicks, log, stamps_before, events_before=NONE):
    """{(campaign, day): [cost, billed, daily, lifetime]}. Clicks under no budget have the key None."""
    log = [c for c in log if c.stamp < stamps_before]
    days, spent = {}, Counter()
    for click in sorted(clicks, key=lambda c: c.time):
        if click.stamp >= stamps_before or click.time >= events_before or sum(f < stamps_before for f in click.flips) % 2:
            continue
        so_far = [c for c in log if c.stamp // 60 < click.time // 60]
        campaign = ([0] + [c.value for c in so_far if c.key == ("ad", click.ad)])[-1]
        key, daily, lifetime = None, NONE, NONE
        if any(c.key == ("campaign", campaign) for c in so_far):
            own = [c for c in log if c.key == ("campaign", campaign)]
            zone = own[0].value.zone
            key = campaign, local_day(zone, click.time)
            held = [c.value for c, after in zip(own, own[1:] + [None])
                    if local_day(zone, c.stamp) <= key[1] and (after is None or local_day(zone, after.stamp) >= key[1])]
            daily, lifetime = max(v.daily for v in held), max(v.lifetime for v in held)
        day = days.setdefault(key, [0, 0, daily, lifetime])
        pays = max(0, min(click.cost, daily - day[1], lifetime - spent[campaign]))
        day[0] += click.cost
        day[1] += pays
        spent[campaign] += pays if key else 0
    return days


def total(days):
    return sum(day[1] for day in days.values())


# ---------------------------------------------------------------- the ledger shard. `rule` names a rejected rule, or is ""

def ledger(h):
    """The entries, with the fast path's mistakes and the recount's adjustments."""
    entries = []
    for c in h.clicks:
        for n, stamp in enumerate((c.stamp, *c.flips)):
            period = max(day_of(h.zone, c.time), day_of(h.zone, stamp - h.grace))
            entries.append(Entry(period, c.ad, c.time // 60 * 60, c.cost * (-1) ** n, "click", stamp))
    for n, error in h.faults:
        entries.append(entries[n]._replace(cost=-error, reason="recount"))
        entries[n] = entries[n]._replace(cost=entries[n].cost + error)
    return entries


def take(log, sent, watermark, rule):
    own = [c for c in log if c.key == sent.key]
    if own and sent.version <= own[-1].version and rule != "no versions":
        return
    floor = 0 if rule == "stamp by the clock alone" else watermark
    log.append(Change(max(sent.arrives + sent.clock_error, floor, log[-1].stamp if log else 0), *sent[1:4]))


def limits_of(changes, begins, ends, rule):
    held = [c.value for c in changes if c.stamp < begins][-1:] + [c.value for c in changes if begins <= c.stamp < ends]
    if rule == "the day's last limit":
        held = held[-1:]
    if rule == "no budget is the highest limit" and changes[0].stamp >= begins:
        return NONE, NONE
    return max(v.daily for v in held), max(v.lifetime for v in held)


def old_rows(h, statements, campaign, zone, since):
    """The newest version of each row from that day on, and the number of statements that were read."""
    rows, read = {}, 0
    for statement in reversed(statements):
        if statement.period < day_of(h.zone, start(zone, since)):
            break
        read += 1
        own = [r for r in statement.rows if r.campaign == campaign]
        rows = {r.day: r for r in own if r.day >= since} | rows
        if own and own[0].day <= since:
            break
    return rows, read


def close(h, period, entries, log, statements, rule="", until=None):
    changes, added, rows, most_read, has_entries = defaultdict(list), defaultdict(Counter), [], 0, set()
    for c in log:
        if c.stamp < (until or cut(h, period)):
            changes[c.key].append(c)
    zone_of = lambda campaign: h.zone if rule == "the billing zone's days" else changes["campaign", campaign][0].value.zone
    for e in entries:
        if rule == "adjustments are left out" and e.reason == "recount" or rule == "60 days of memory" and e.minute < cut(h, period) - 62 * DAY:
            continue
        before = e.minute + 60 * (rule == "a move takes its own minute")
        moves = [c.value for c in changes["ad", e.ad] if c.stamp < before or rule == "the ad's present campaign"]
        campaign = moves[-1] if moves else 0
        own = changes["campaign", campaign]
        if own and own[0].stamp < e.minute:
            time = max(e.minute // HOUR * HOUR, own[0].stamp) if rule == "sums by hour" else e.minute
            added[campaign][day_of(zone_of(campaign), time)] += e.cost
            has_entries.add((campaign, day_of(zone_of(campaign), time)))
    for (kind, campaign), own in list(changes.items()):
        for c in own:
            if kind == "campaign" and c.stamp >= cut(h, period - 1) and rule != "only entries touch a day":
                added[campaign][day_of(zone_of(campaign), c.stamp)] += 0
    credits = sum(amount for stamp, amount in h.credits if day_of(h.zone, stamp - h.grace) == period)
    totals = Counter(statements[-1].totals if statements else {})
    for campaign, deltas in sorted(added.items()):
        zone = zone_of(campaign)
        if rule == "credits count before the cap":
            deltas[max(deltas)] -= credits
        old, read = old_rows(h, [] if rule == "each invoice by itself" else statements, campaign, zone, min(deltas))
        earlier, most_read = totals[campaign] - sum(r.billed for r in old.values()), max(most_read, read)
        for day in sorted(old.keys() | {d for d in deltas if deltas[d] or (campaign, d) in has_entries}):  # also if they cancel: verify needs the borders
            cost_before, billed_before = (old[day].cost, old[day].billed) if day in old else (0, 0)
            cost = cost_before + deltas[day]
            daily, lifetime = limits_of(changes["campaign", campaign], start(zone, day), start(zone, day + 1), rule)
            billed = min(cost, daily, max(0, lifetime - earlier))
            if rule == "later days are left alone" and day not in deltas:
                billed = billed_before
            rows.append(Row(campaign, day, daily, lifetime, earlier, cost, billed, cost_before, billed_before))
            earlier += billed
        totals[campaign] = earlier
    overdelivery = sum(map(line, rows))
    before = statements[-1].balance if statements else 0
    balance = before + sum(e.cost for e in entries) - overdelivery - credits
    return Statement(period, tuple(rows), totals, overdelivery, balance, cents(balance) - cents(before), most_read)


def line(row):
    return (row.cost - row.billed) - (row.cost_before - row.billed_before)


def cents(micros):
    return round(Fraction(micros, CENT))  # half to even


def run(h, rule=""):
    entries, log, statements, waiting = ledger(h), [], [], deque(sorted(h.sent))
    for period in range(h.first, h.first + h.days):
        while waiting and waiting[0].arrives < cut(h, period) + h.delay:
            take(log, waiting.popleft(), cut(h, period - 1), rule)
        statements.append(close(h, period, [e for e in entries if e.period == period], log, statements, rule))
    return entries, log, statements


def left(h, entries, log, statements, campaign, now):
    """What the pacing feed lets an ad server spend. It is a close of all that is not sealed, and is not kept."""
    sealed = [s for s in statements if cut(h, s.period) <= now]
    period = h.first + len(sealed)
    trial = close(h, period, [e for e in entries if e.period >= period and e.stamp < now], log, sealed, until=now)
    limits = [c.value for c in log if c.key == ("campaign", campaign) and c.stamp < now][-1]
    today = day_of(limits.zone, now)
    row = old_rows(h, sealed + [trial._replace(period=NONE)], campaign, limits.zone, today)[0].get(today)
    return max(0, min(limits.daily - (row.cost if row else 0), limits.lifetime - trial.totals[campaign]))


# ---------------------------------------------------------------- the auditor

def verify(h, statement, recounted, log, total_before, seen=None):
    """One export: its rows, the recount's changes, the budget changes and the totals before. `seen` has the rows of earlier exports."""
    log, rows = [c for c in log if c.stamp < cut(h, statement.period)], {r[:2]: r for r in statement.rows}
    found = definition([Click(e.ad, e.minute, 0, e.cost) for e in recounted], log, NONE)
    if any(key and day[0] and key not in rows for key, day in found.items()):
        return False
    for r in statement.rows:
        own = [c for c in log if c.key == ("campaign", r.campaign)]
        days = [local_day(c.value.zone, c.stamp) for c in own] + [NONE]
        held = [c.value for n, c in enumerate(own) if days[n] <= r.day <= days[n + 1]]
        others = [o for o in statement.rows if o.campaign == r.campaign]
        base = total_before[r.campaign] - sum(o.billed_before for o in others)
        if (r.cost - r.cost_before != found.get(r[:2], [0])[0]
                or (r.daily, r.lifetime) != (max(v.daily for v in held), max(v.lifetime for v in held))
                or r.earlier != base + sum(o.billed for o in others if o.day < r.day)
                or r.billed != max(0, min(r.cost, r.daily, r.lifetime - r.earlier))):
            return False
    touched = {r[:2] for r in statement.rows} | {
        (c.key[1], local_day(c.value.zone, c.stamp)) for c in log if c.key[0] == "campaign" and c.stamp >= cut(h, statement.period - 1)}
    return statement.overdelivery == sum(map(line, statement.rows)) and (seen is None or (
        all(seen.get(r[:2], (0, 0)) == (r.cost_before, r.billed_before) for r in statement.rows)
        and all(key in rows for key in seen for campaign, day in touched if key[0] == campaign and key[1] >= day)))


# ---------------------------------------------------------------- random histories

def history(rng):
    first, days, zone = rng.choice(FIRST_DAYS), rng.choice([9, 9, 9, 9, 135]), rng.choice(ZONES)
    h = History(first, days, [], [], [], [], zone, rng.choice([22500, 22500, 240, 0]), rng.choice([0, 0, HOUR, 2 * DAY]))
    zones, moments = [rng.choice(ZONES) for _ in range(3)], []
    money = lambda most: rng.randrange(most) * CENT + rng.choice([0, 0, 5000, 1234])

    def moment():
        """Most are near a midnight, a cut or an earlier moment."""
        day = first + rng.choice([2, 3, 3, 4, 5, rng.randrange(2, days - 2)])
        near = rng.choice([start(rng.choice(zones), day), start(zone, day), cut(h, day), rng.choice(moments or [cut(h, day)])])
        moments.append(near + rng.choice([0, 1, -1, rng.randint(-90, 90), rng.randint(-HOUR, HOUR), rng.randrange(DAY)]))
        return moments[-1]

    for key in [("campaign", n) for n in range(3)] + [("ad", n) for n in range(4)]:
        times = [start(zone, first + 1)] * (rng.random() < .7) + sorted(moment() for _ in range(rng.randrange(4)))
        for version, time in enumerate(times):
            value = rng.randrange(3) if key[0] == "ad" else Limits(
                zones[key[1]], rng.choice([NONE, money(60), money(60)]), rng.choice([NONE, money(150), money(150)]))
            for late in [0] + [rng.randrange(2 * DAY)] * (rng.random() < .2):
                h.sent.append(Sent(time + late, key, version, value, rng.choice([0, 0, -2, 2, -HOUR])))
    for _ in range(rng.randint(5, 40)):
        time = moment()
        stamps = [time + rng.choice([0, 0, 0, -300, rng.randrange(DAY), rng.randrange(14 * DAY)])]
        for n in range(rng.choice([0, 0, 0, 1, 1, 2, 3])):
            reach = stamps[-1] + 60 * DAY if n % 2 else time + 60 * DAY
            if stamps[-1] <= reach:
                stamps.append(min(reach, stamps[-1] + rng.choice([0, rng.randrange(2 * DAY), rng.randrange(90 * DAY)])))
        h.clicks.append(Click(rng.randrange(4), time, stamps[0], money(30), tuple(stamps[1:])))
    h.credits.extend((moment(), rng.choice([1, -1]) * money(20)) for _ in range(rng.randrange(3)))
    h.faults.extend((n, rng.choice([1, -1]) * money(30)) for n in rng.sample(range(len(h.clicks)), rng.randrange(3)))
    return h


def check(seed, rule, counts):
    rng = random.Random(seed)
    h = history(rng)
    entries, log, statements = run(h, rule)
    true_entries, lines, seen, due = ledger(h._replace(faults=())), Counter(), {}, 0
    for key in {c.key for c in log}:
        versions = [c.version for c in log if c.key == key]
        assert versions == sorted(set(versions)), "a retry changes nothing"
    for n, s in enumerate(statements):
        # The log is that of the history's end, so this also shows that nothing later has changed what a sealed period should bill.
        right = definition(h.clicks, log, cut(h, s.period), start(h.zone, s.period + 1))
        for r in s.rows:
            lines[r[:2]] += line(r)
        excess = {key: day[0] - day[1] for key, day in right.items() if day[0] != day[1]}
        assert {key: amount for key, amount in lines.items() if amount} == excess, "the lines sum to the definition"
        spent = Counter()
        for key, (cost, _, daily, lifetime) in sorted((k, v) for k, v in right.items() if k):
            billed = cost - lines[key]
            spent[key[0]] += billed
            assert 0 <= billed <= min(cost, daily) and (billed == 0 or spent[key[0]] <= lifetime), "never billed past a limit"
            assert billed in (cost, daily) or spent[key[0]] >= lifetime, "nothing is free below the limits"
        due += s.due
        assert due == cents(total(right) - sum(a for stamp, a in h.credits if stamp < cut(h, s.period))), "rounding never piles up"
        assert s.statements_read <= 123, "age costs nothing"
        own = [e for e in entries if e.period == s.period]
        assert close(h, s.period, own, log, statements[:n], rule) == s, "no sealed line changes if the period is closed again"
        export = [e for e in true_entries if e.period == s.period], log, statements[n - 1].totals if n else Counter()
        assert verify(h, s, *export, seen), "verify accepts it"
        if s.rows and not rule:
            rows, at, field = list(s.rows), rng.randrange(len(s.rows)), rng.choice(Row._fields[2:] + ("drop",))
            rows[at:at + 1] = [] if field == "drop" else [rows[at]._replace(**{field: min(getattr(rows[at], field), 10 ** 9) + 1})]
            forged = s._replace(rows=tuple(rows), overdelivery=sum(map(line, rows)))
            harmless = field == "drop" and line(s.rows[at]) == 0
            assert harmless or not verify(h, forged, *export, seen), "verify refuses a forged row"
            counts["forgeries"] += not harmless
            counts["forgeries that take the earlier exports"] += not harmless and verify(h, forged, *export)
        seen.update({r[:2]: (r.cost, r.billed) for r in s.rows})
        counts.update({"seals": 1, "lines": sum(line(r) != 0 for r in s.rows), "lines that take a credit back": sum(line(r) < 0 for r in s.rows),
                       "lines for a day over 62 days old": sum(line(r) != 0 and r.day < s.period - 62 for r in s.rows),
                       "lines with no new entry": sum(line(r) != 0 and r.cost == r.cost_before for r in s.rows)})
        counts["most statements read"] = max(counts["most statements read"], s.statements_read)
    if not rule:
        check_meaning(rng, h, entries, log, statements, counts)


def check_meaning(rng, h, entries, log, statements, counts):
    """What a user expects of one more void, change or click."""
    whole = definition(h.clicks, log, NONE)
    for click in rng.sample(h.clicks, 3):
        if len(click.flips) % 2 == 0:
            fewer = list(h.clicks)
            fewer.remove(click)
            credit, (key,) = total(whole) - total(definition(fewer, log, NONE)), definition([click], log, NONE)
            assert 0 <= credit <= max(0, click.cost - (whole[key][0] - whole[key][1])), "a void credits only what was billed"
    for change in log:
        before, so_far = [c for c in h.clicks if c.time <= change.stamp], log[:log.index(change)]
        old, new = definition(before, so_far, NONE), definition(before, so_far + [change], NONE)
        assert all(new[key][1] >= old[key][1] for key in old) and new.keys() == old.keys(), "no change makes spent money free"
        today = change.key[0] == "campaign" and (change.key[1], local_day(change.value.zone, change.stamp))
        assert all(new[key] == old[key] for key in old if key != today), "no change alters an earlier day"
    now = max(rng.choice(h.clicks).stamp + 1, cut(h, h.first))
    probe = Click(rng.randrange(4), now, 0, 0)
    (key,) = definition([probe], log, now)
    if key and now < cut(h, statements[-1].period) and not h.faults:
        cost = min(left(h, entries, log, statements, key[0], now), 10 ** 9)
        assert total(definition(h.clicks + [probe._replace(cost=cost)], log, now)) == total(definition(h.clicks, log, now)) + cost, \
            "what the pacing feed leaves is billed in full"
        counts["pacing probes"] += 1


# ---------------------------------------------------------------- the rejected rules, in dollars. Ad 1 is in campaign 0 unless it is moved

def story(clicks, sent, credits=(), days=9):
    at = lambda hours: start("UTC", FIRST_DAYS[0]) + int(hours * HOUR)
    return History(FIRST_DAYS[0] - 1, days, [Click(1, at(t), at(t), cost, tuple(map(at, flips))) for t, cost, *flips in clicks],
                   [Sent(at(t), *rest) for t, *rest in sent], [(at(t), amount) for t, amount in credits])


def budget(hours, version, daily=NONE, lifetime=NONE, zone="UTC", campaign=0, clock_error=0):
    return hours, ("campaign", campaign), version, Limits(zone, daily, lifetime), clock_error


def by_sums(h, both):
    """The first sketch: max(0, net cost - limit), with the lifetime limit of today. With `both`, the days' excesses are added to that."""
    limits, costs = max(h.sent).value, Counter()
    for c in h.clicks:
        costs[c.time // DAY] += c.cost
    return min(sum(costs.values()), limits.lifetime) - both * sum(max(0, cost - limits.daily) for cost in costs.values())


STORIES = [  # the rule, the history, the right bill, and the rule's
    ("the day's last limit", story([(9, 100)], [budget(1, 1, 100), budget(23, 2, 1)]), 100, 1),
    ("one lifetime sum", story([(9, 100)], [budget(1, 1, lifetime=100), budget(99, 2, lifetime=1)]), 100, 1),
    ("one lifetime sum", story([(9, 130)], [budget(1, 1, lifetime=100), budget(99, 2, lifetime=200)]), 100, 130),
    ("two excesses added", story([(9, 130), (33, 130)], [budget(1, 1, 100, 150)]), 150, 90),
    ("each invoice by itself", story([(9, 110), (9, 20, 60)], [budget(1, 1, 100)]), 100, 80),
    ("later days are left alone", story([(9, 80), (9, 20, 99), (33, 30)], [budget(1, 1, lifetime=100)]), 100, 80),
    ("60 days of memory", story([(9, 110), (9, 20, 59 * 24, 118 * 24)], [budget(1, 1, 100)], days=125), 100, 120),
    ("the billing zone's days", story([(19, 100), (25, 100)], [budget(1, 1, 100, zone="Asia/Kathmandu")]), 100, 200),
    ("sums by hour", story([(18.3, 100), (25, 100)], [budget(1, 1, 100, zone="Asia/Kathmandu")]), 100, 200),
    ("the ad's present campaign", story([(9, 110), (9, 20, 99)], [budget(1, 1, 100), (50, ("ad", 1), 1, 2)]), 100, 80),
    ("a move takes its own minute", story([(9, 100)], [budget(1, 1, 100), budget(1, 1, 0, campaign=2), (9.016, ("ad", 1), 1, 2)]), 100, 0),
    ("no budget is the highest limit", story([(9, 130)], [budget(1, 1, 100)]), 100, 130),
    ("credits count before the cap", story([(9, 130)], [budget(1, 1, 100)], [(10, 10)]), 90, 100),
    ("only entries touch a day", story([(19, 130)], [budget(1, 1, 100, zone="Asia/Kathmandu"), budget(35, 2, 200, zone="Asia/Kathmandu")]), 130, 100),
    ("no versions", story([(33, 500)], [budget(1, 1, 500), budget(2, 2, 100), budget(3, 1, 500)]), 100, 500),
]
SLIPS = sorted({s[0] for s in STORIES} - {"one lifetime sum", "two excesses added"}) + ["adjustments are left out", "stamp by the clock alone"]


def tell_stories():
    for rule, h, right, wrong in STORIES:
        sketch = rule in ("one lifetime sum", "two excesses added")
        got = run(h)[2][-1].balance, by_sums(h, rule == "two excesses added") if sketch else run(h, rule)[2][-1].balance
        assert got == (right, wrong), (rule, got)
        print(f"  {rule:32} bills {wrong:3}, not {right}")
    users = story([(9, 110), (9, 20, 60)], [budget(1, 1, 100)])  # users.md: 130 clicks, 5 late ones, then 20 voided
    users.clicks.append(users.clicks[0]._replace(cost=5, stamp=users.clicks[0].stamp + 21 * HOUR + 600))
    assert {s.balance for s in run(users)[2][1:]} == {100}
    # Limits hold in micros. After an invoice of half a cent, a day at its limit of one cent asks two.
    assert [s.due for s in run(story([(9, CENT // 2), (33, 9 * CENT)], [budget(1, 1, CENT)]))[2][1:3]] == [0, 2]


# ---------------------------------------------------------------- currency: every order of steps

def currency_race(design, loses):
    """One advertiser, two gateways, two click shards, and a click in each of two currencies. A gateway may never hear of the setting."""
    State = namedtuple("State", "control checked caches clicks shards has_lost")  # a click: sent, passed, stored or refused
    first = State(None, False, (None, None), ("sent", "sent"), (None, None), not loses)
    stated, put = ("USD", "EUR"), lambda row, n, value: row[:n] + (value,) + row[n + 1:]
    default = "USD" if design.startswith("default") else None

    def steps(s):
        no_click = "stored" not in s.clicks
        if design == "default, check and set" and s.control is None:
            yield ("EUR is set", s._replace(control="EUR")) if s.checked else ("no click is found", s._replace(checked=no_click))
        if design == "default, tell all and check" and not s.checked:
            yield "EUR is announced", s._replace(control="EUR")
            yield "no click is found", s._replace(checked=no_click and s.caches == ("EUR", "EUR"))
        if design == "set once, no default" and s.control is None:
            yield from ((f"{c} is set", s._replace(control=c)) for c in stated)
        if not s.has_lost and s.control:
            clicks = tuple("sent" if c == "passed" else c for c in s.clicks)
            yield "the control shard loses it", s._replace(control=None, caches=(None, None), clicks=clicks, has_lost=True)
        for n in range(2):
            yield f"gateway {n} hears", s._replace(caches=put(s.caches, n, s.control))
            for node in range(2):
                known = {"in the id": "EUR", "first click wins": stated[n]}.get(design, s.caches[node] or default)
                waits = design == "default, tell all and check" and s.caches[node] and not s.checked
                if s.clicks[n] == "sent" and known and not waits:
                    yield f"gateway {node} judges the {stated[n]} click", s._replace(clicks=put(s.clicks, n, "passed" if known == stated[n] else "refused"))
                if s.clicks[n] == "passed" and (design != "first click wins" or s.shards[node] in (None, stated[n])):
                    yield f"shard {node} confirms it", s._replace(clicks=put(s.clicks, n, "stored"), shards=put(s.shards, node, stated[n]))

    paths, queue = {first: []}, deque([first])
    while queue:
        s = queue.popleft()
        confirmed = {stated[n] for n in range(2) if s.clicks[n] == "stored"}
        billed_in = "EUR" if design == "in the id" else s.control if s.checked and s.control or not default else default
        if len((confirmed | {billed_in}) - {None}) > 1:
            return "WRONG: " + "; ".join(paths[s])
        for name, after in steps(s):
            if after not in paths:
                paths[after] = paths[s] + [name]
                queue.append(after)
    return f"right in all {len(paths)} states"


def print_case(name, h):
    """What happens, in order. A close is followed by its invoice's balance, its cents and its lines."""
    entries, _, statements = run(h)
    limit = lambda micros: "none" if micros == NONE else micros
    epoch = date(1970, 1, 1).toordinal()
    print(f"history {h.zone} {h.grace} {h.first - epoch} {name}")
    events = [(s.arrives, 1, n, f"campaign {s.arrives + s.clock_error} {s.key[1]} {s.version} {s.value.zone} {limit(s.value.daily)} {limit(s.value.lifetime)}"
               if s.key[0] == "campaign" else f"ad {s.arrives + s.clock_error} {s.key[1]} {s.version} {s.value}") for n, s in enumerate(sorted(h.sent))]
    flips = [n for c in h.clicks for n in range(len(c.flips) + 1)]
    events += [(e.stamp, 2, n, f"entry {e.period - epoch} {e.ad + 1} {e.minute // 60} {flip} {abs(e.cost)}")
               for n, (e, flip) in enumerate(zip(ledger(h._replace(faults=())), flips)) if e.period < h.first + h.days]
    for s in statements:
        credits = sum(amount for stamp, amount in h.credits if day_of(h.zone, stamp - h.grace) == s.period)
        lines = "".join(f" {r.campaign}/{r.day - epoch}/{line(r)}" for r in s.rows if line(r))
        if s.rows or credits or s.due or s is statements[-1] or any(e.period == s.period for e in entries) or h.sent and max(h.sent).arrives > cut(h, s.period):
            events.append((cut(h, s.period) + h.delay, 0, 0, f"close {s.period - epoch} {credits} {s.balance} {s.due}{lines}"))
    for *_, text in sorted(events):
        kind, *words = text.split()
        print(text if kind != "ad" else f"ad {words[0]} {int(words[1]) + 1} {words[2]} {words[3]}")  # the product has no ad 0


def main(histories):
    counts = Counter()
    for seed in range(histories):
        check(seed, "", counts)
    print(f"{histories} histories hold:", ", ".join(f"{name}: {n}" for name, n in counts.items()))
    print("Rejected rules:")
    tell_stories()
    print("The same search finds each of these:")
    for rule in SLIPS:
        for seed in range(5000):
            try:
                check(seed, rule, Counter())
            except AssertionError as broken:
                print(f"  {rule:32} seed {seed:3} breaks '{broken}'")
                break
        else:
            sys.exit(f"not found: {rule}")
    print("Currency:")
    for design, loses in [("default, check and set", False), ("default, tell all and check", False), ("first click wins", False),
                             ("set once, no default", False), ("set once, no default", True), ("in the id", True)]:
        print(f"  {design + ', lost history' * loses:35} {currency_race(design, loses)}")


if __name__ == "__main__":
    if sys.argv[1:2] == ["--cases"]:
        for rule, h, *_ in STORIES:
            print_case(f"not: {rule}", h)
        for seed in range(int(sys.argv[2])):
            print_case(f"seed {seed}", history(random.Random(seed)))
    else:
        main(int(sys.argv[1]) if len(sys.argv) > 1 else 2000)
