package clickledger.testkit;

import static clickledger.testkit.CountingModel.DAY_MS;
import static clickledger.testkit.CountingModel.HORIZON_MS;
import static clickledger.testkit.CountingModel.KEY_MS;
import static clickledger.testkit.CountingModel.MINUTE_MS;
import static clickledger.testkit.CountingModel.REACH_MS;

import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/** Seeded attempts, verdicts and clock steps on a few ids, which land on the rules' borders or 1 ms beside them. */
public final class BorderTraffic {
    private static final long[] LIMITS_MS = {
        DAY_MS, DAY_MS, HORIZON_MS, HORIZON_MS, DAY_MS - 60 * MINUTE_MS, REACH_MS, KEY_MS
    };
    private static final long[] ERRORS_MS = {0, 0, 0, 0, 1000, -1000, 60 * MINUTE_MS, HORIZON_MS, -HORIZON_MS};
    private static final long[] COSTS_MICROS = {0, 1, 250_000, 1_000_000_000_000L};

    private final Random random;
    private final BillingCalendar calendar;
    private final boolean longTexts;
    private final List<String> clickIds;
    private final List<Attempt> sent = new ArrayList<>();
    private final List<FraudVerdict> given = new ArrayList<>();

    /** The stamps and event times so far, from which the next borders are measured. */
    private final List<Long> marksMs = new ArrayList<>();

    public BorderTraffic(Random random, BillingCalendar calendar, int ids) {
        this(random, calendar, ids, false);
    }

    /** With {@code longTexts}, every text is one of {@link SenderTexts}. */
    public BorderTraffic(Random random, BillingCalendar calendar, int ids, boolean longTexts) {
        this.random = random;
        this.longTexts = longTexts;
        this.calendar = calendar;
        clickIds = IntStream.range(0, ids)
                .mapToObj(i -> longTexts
                        ? SenderTexts.id(7 * i)
                        : i % 2 == 0 ? "c" + i : new UUID(random.nextLong(), i).toString())
                .toList();
    }

    /** A time at or after {@code nowMs}. */
    public long nextTimeMs(long nowMs) {
        marksMs.add(nowMs);
        long borderMs = switch (random.nextInt(10)) {
            case 0 -> calendar.cutMs(calendar.firstUncutPeriod(nowMs));
            case 1 -> nowMs - nowMs % MINUTE_MS + MINUTE_MS;
            case 2 -> nowMs + random.nextLong(DAY_MS / 2);
            case 3 -> nowMs + random.nextLong(10 * MINUTE_MS);
            case 4 -> nowMs + (random.nextInt(6) == 0 ? random.nextLong(REACH_MS / 2) : 0);
            default -> nearestBorderMs(nowMs);
        };
        return Math.max(nowMs, beside(borderMs));
    }

    public Attempt attempt(long nowMs) {
        if (!sent.isEmpty() && random.nextInt(5) == 0) {
            return pick(sent);
        }
        long eventTimeMs = beside(
                switch (random.nextInt(7)) {
                    case 0 -> nowMs - DAY_MS;
                    case 1 -> nowMs + 5 * MINUTE_MS;
                    case 2 -> nowMs - nowMs % MINUTE_MS - MINUTE_MS;
                    case 3 -> calendar.startMs(calendar.periodOf(nowMs + 5 * MINUTE_MS));
                    case 4 -> nowMs - random.nextLong(DAY_MS);
                    default -> nowMs;
                });
        long costMicros = COSTS_MICROS[random.nextInt(COSTS_MICROS.length)];
        String source = random.nextBoolean() ? null : text("pub-", 3);
        sent.add(new Attempt(
                pick(clickIds), 1 + random.nextInt(4), 1 + random.nextInt(2), eventTimeMs, costMicros, source));
        marksMs.add(eventTimeMs);
        return sent.getLast();
    }

    /** Its time is on the border of a backfill's reach, anywhere within that, or an earlier attempt's with or without an error. */
    public Attempt backfilled(long nowMs) {
        Attempt like = sent.isEmpty() || random.nextBoolean()
                ? attempt(nowMs)
                : sent.get(sent.size() - 1 - random.nextInt(Math.min(20, sent.size())));
        long eventTimeMs = switch (random.nextInt(6)) {
            case 0 -> beside(nowMs - CountingModel.BACKFILL_MS);
            case 1 -> nowMs - random.nextLong(CountingModel.BACKFILL_MS);
            case 2 -> like.eventTimeMs();
            default -> beside(like.eventTimeMs() + (random.nextInt(4) - 2) * HORIZON_MS);
        };
        sent.add(new Attempt(
                like.clickId(),
                like.advertiserId(),
                like.adId(),
                eventTimeMs,
                like.costMicros(),
                like.source(),
                "outage-" + random.nextInt(2)));
        marksMs.add(eventTimeMs);
        return sent.getLast();
    }

    public FraudVerdict verdict() {
        return verdict(ClickRules.VERSION);
    }

    /** Some repeat or retract an earlier one. A time is an attempt's, beside it, or halfway to the id's next attempt. */
    public FraudVerdict verdict(int rulesVersion) {
        FraudVerdict.Action action = random.nextInt(4) == 0 ? FraudVerdict.Action.RETRACT : FraudVerdict.Action.VOID;
        String verdictId = text("v", 12);
        String clickId = pick(clickIds);
        Long eventTimeMs = null;
        Long advertiserId = rulesVersion > 1 && random.nextInt(4) == 0 ? Long.valueOf(1 + random.nextInt(4)) : null;
        if (!given.isEmpty() && random.nextInt(action == FraudVerdict.Action.VOID ? 4 : 2) == 0) {
            FraudVerdict earlier = pick(given);
            verdictId = earlier.verdictId();
            clickId = earlier.clickId();
            eventTimeMs = earlier.eventTimeMs();
            advertiserId = random.nextInt(4) == 0 ? advertiserId : earlier.advertiserId();
        } else if (!sent.isEmpty() && random.nextInt(3) > 0) {
            int place = sent.size() - 1 - random.nextInt(random.nextBoolean() ? sent.size() : Math.min(8, sent.size()));
            Attempt named = sent.get(place);
            Attempt next = sent.stream()
                    .skip(place + 1L)
                    .filter(later -> later.clickId().equals(named.clickId()))
                    .findFirst()
                    .orElse(named);
            long timeMs = random.nextInt(4) == 0
                    ? (named.eventTimeMs() + next.eventTimeMs()) / 2
                    : named.eventTimeMs() + ERRORS_MS[random.nextInt(ERRORS_MS.length)];
            clickId = named.clickId();
            eventTimeMs = random.nextInt(4) == 0 ? beside(timeMs) : timeMs;
        }
        String reason = random.nextBoolean() ? null : text("click farm \u2116", 3);
        String author = longTexts ? SenderTexts.id(given.size()) : "analyst";
        String told = longTexts ? SenderTexts.text(given.size()) : "invalid traffic";
        String publicReason = rulesVersion > 1 && random.nextBoolean() ? told : null;
        given.add(new FraudVerdict(
                verdictId, clickId, action, reason, eventTimeMs, author, advertiserId, publicReason, rulesVersion));
        return given.getLast();
    }

    private String text(String stem, int choices) {
        int choice = random.nextInt(choices);
        return longTexts ? SenderTexts.text(7 * choice + clickIds.size()) : stem + choice;
    }

    /** The nearest of a few, or else one jump of 60 days would skip most borders. */
    private long nearestBorderMs(long nowMs) {
        return IntStream.range(0, 8)
                .mapToLong(_ -> pick(marksMs) + LIMITS_MS[random.nextInt(LIMITS_MS.length)])
                .filter(borderMs -> borderMs >= nowMs)
                .min()
                .orElse(nowMs);
    }

    private long beside(long borderMs) {
        return borderMs + random.nextInt(3) - 1;
    }

    private <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
