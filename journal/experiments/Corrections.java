// Corrections under the rules of counting.   java Corrections.java [depth=4] [seeds=300000] [reading...]
// One click id. A tick is 12 h, and "60 days" is 8 ticks. Books is the corrected rules; each Reading puts back one sentence as
// it stands today or was first planned. play() knows what each sender meant. A restore is a history whose lost rows come late.
import java.util.*;

public final class Corrections {
    enum Reading {
        CORRECTED,
        /** A backfilled row's event time is compared with the click's stamp. */
        ROW_AGAINST_STAMP,
        /** "Its id has a click", and not any valid attempt. */
        CLICKS_ONLY,
        /** "Later ordinary retries see backfilled clicks", by their stamps. */
        RETRY_BY_STAMP,
        /** Verdict rule 2: the exact time, or else the latest click. */
        EXACT_OR_LATEST,
        /** With no time, the latest of several clicks is taken. */
        TIMELESS_TAKES_LATEST,
        /** Verdict rule 3: the next click with its id, whatever its time. */
        WAITS_FOR_ANY,
        /** A backfilled duplicate wakes no unmatched verdict. */
        ONLY_CLICKS_WAKE,
        /** "The latest standing repricing in the log wins." */
        LOG_ORDER,
        /** A repricing of a void click is entered as money. */
        REPRICE_IGNORES_VOID,
        /** Verdict rule 1: the same key is a duplicate, whatever it says. */
        SAME_KEY_IS_DUPLICATE,
        RULE_ENDS_AFTER_24_H, RULES_REACH_60_DAYS, KEYS_LAST_60_DAYS, CREDIT_KEYS_EXPIRE,
        /** Planted: a backfilled click is billed in its own period. */
        BACKDATED
    }
    enum Kind { SEND, BACKFILL, VOID, REPRICE, RETRACT, CREDIT }
    enum Answer { TAKEN, DUPLICATE, REJECTED }
    /** UNIQUE: one real click. REUSED: two, 60 h apart. RESTAMPED: one, whose retries carry the time of the retry. */
    enum Universe { UNIQUE, REUSED, RESTAMPED }
    static final int DAY = 2, HORIZON = 2, GRACE = 1, REACH = 8, NONE = -99;
    static final int[] TIMES = {0, 5}, COSTS = {100, 1000};

    /** @param real which click the sender meant; the rules never read it @param rule or, for a backfill, that rules see it a tick later */
    record Row(int stamp, Kind kind, int time, int amount, int key, int rank, boolean rule, int real) {
        Row at(int stamp) { return new Row(stamp, kind, time, amount, key, rank, rule, real); }
        Row ranked(int rank) { return new Row(stamp, kind, time, amount, key, rank, rule, real); }
        boolean isAttempt() { return kind == Kind.SEND || kind == Kind.BACKFILL; }
        boolean isVerdict() { return kind == Kind.VOID || kind == Kind.REPRICE; }
        public String toString() {
            return stamp * 12 + "h " + (rule && !isAttempt() ? "rule " : "") + kind + (isAttempt() ? "" : " #" + key) + (time == NONE ? "" : " of " + time * 12 + "h")
                    + (kind == Kind.REPRICE || kind == Kind.CREDIT ? " at " + amount : "") + (rule && isAttempt() ? " (rules lag)" : "");
        }
    }
    static int period(int time) { return Math.floorDiv(time, DAY); }

    static final class Books {
        static final class Click { Row row; int billed; final List<Row> standing = new ArrayList<>(); }
        record Attempt(Row row, Click click) {}
        record Change(int stamp, int period, int amount) {}
        final Reading reading; final int memory;
        final List<Row> archive = new ArrayList<>(), waiting = new ArrayList<>();
        final List<Attempt> attempts = new ArrayList<>();
        final List<Click> clicks = new ArrayList<>();
        final List<Change> changes = new ArrayList<>();

        Books(Reading reading) { this.reading = reading; memory = reading == Reading.KEYS_LAST_60_DAYS ? REACH : REACH + 2 * DAY; }

        Answer add(Row row) {
            Answer answer = row.isAttempt() ? attempt(row) : keyed(row);
            if (answer != Answer.REJECTED) archive.add(row);
            return answer;
        }

        boolean isSame(Attempt earlier, Row row) {
            Row e = earlier.row;
            if (row.kind == Kind.SEND && (e.kind == Kind.SEND || reading == Reading.RETRY_BY_STAMP)) return row.stamp - e.stamp <= HORIZON;
            if (row.kind == Kind.SEND && row.stamp - e.stamp > HORIZON) return false;
            if (row.kind == Kind.BACKFILL && reading == Reading.CLICKS_ONLY && earlier.click.row != e) return false;
            return Math.abs(row.time - (row.kind == Kind.BACKFILL && reading == Reading.ROW_AGAINST_STAMP ? e.stamp : e.time)) <= HORIZON;
        }

        Answer attempt(Row row) {
            Click click = null;
            for (Attempt earlier : attempts) if (isSame(earlier, row)) click = earlier.click;
            for (Attempt earlier : attempts) if (row.kind == Kind.SEND && earlier.row.kind == Kind.SEND && isSame(earlier, row)) click = earlier.click;
            boolean fresh = click == null;
            if (fresh) { clicks.add(click = new Click()); click.row = row; }
            attempts.add(new Attempt(row, click));
            if ((fresh || reading != Reading.ONLY_CLICKS_WAKE) && row.stamp - click.row.time <= REACH + DAY)
                for (Row v : List.copyOf(waiting)) {
                    boolean names = row.time <= v.stamp + HORIZON && (v.time == NONE || Math.abs(v.time - row.time) <= HORIZON);
                    if (row.stamp - v.stamp > (row.kind == Kind.SEND ? DAY : REACH + 2 * DAY) || !names && reading != Reading.WAITS_FOR_ANY) continue;
                    waiting.remove(v); click.standing.add(v);
                }
            bill(click, row);
            return fresh ? Answer.TAKEN : Answer.DUPLICATE;
        }

        Answer keyed(Row row) {
            boolean retracted = false;
            for (Row e : archive.reversed()) {
                boolean forEver = row.kind == Kind.CREDIT && reading != Reading.CREDIT_KEYS_EXPIRE;
                if (e.isAttempt() || e.key != row.key || row.stamp - e.stamp > memory && !forEver) continue;
                retracted |= e.kind == Kind.RETRACT;
                if ((e.kind == Kind.RETRACT) != (row.kind == Kind.RETRACT)) continue;
                boolean same = e.kind == row.kind && e.amount == row.amount && e.time == row.time;
                return same || reading == Reading.SAME_KEY_IS_DUPLICATE ? Answer.DUPLICATE : Answer.REJECTED;
            }
            if (row.kind == Kind.CREDIT) changes.add(new Change(row.stamp, period(row.stamp - GRACE), -row.amount));
            if (row.kind == Kind.RETRACT) {
                waiting.removeIf(v -> v.key == row.key && row.stamp - v.stamp <= REACH);
                for (Click click : clicks) if (click.standing.removeIf(v -> v.key == row.key && row.stamp - v.stamp <= REACH)) bill(click, row);
            }
            if (!row.isVerdict() || retracted) return Answer.TAKEN;
            List<Click> found = find(row);
            if (found.size() > 1 && row.time == NONE && reading != Reading.TIMELESS_TAKES_LATEST) return Answer.REJECTED;
            Row ranked = reading == Reading.LOG_ORDER ? row.ranked(archive.size()) : row;
            if (found.isEmpty()) waiting.add(ranked); else { found.getLast().standing.add(ranked); bill(found.getLast(), row); }
            return Answer.TAKEN;
        }

        /** The best comes last. */
        List<Click> find(Row v) {
            int reach = v.rule && reading != Reading.RULES_REACH_60_DAYS ? REACH + DAY : REACH;
            boolean byStamp = v.time == NONE || reading == Reading.EXACT_OR_LATEST;
            List<Click> found = new ArrayList<>();
            for (Attempt a : byStamp ? attempts : attempts.stream().sorted(Comparator.comparingInt(each -> -Math.abs(v.time - each.row.time))).toList())
                if ((byStamp ? v.stamp - a.row.stamp : Math.abs(v.time - a.row.time)) <= HORIZON) { found.remove(a.click); found.add(a.click); }
            for (Click click : clicks) if (click.row.time == v.time) found.add(click);
            found.removeIf(click -> v.stamp - click.row.time > reach);
            return found;
        }

        /** Every change is the click's value now less its value before. */
        void bill(Click click, Row cause) {
            int value = value(click.row.amount, click.standing);
            if (reading == Reading.REPRICE_IGNORES_VOID && cause.kind == Kind.REPRICE && value == 0) value = click.billed + cause.amount - click.row.amount;
            int period = Math.max(period(click.row.time), reading == Reading.BACKDATED && cause.kind == Kind.BACKFILL ? NONE : period(cause.stamp - GRACE));
            if (value != click.billed) changes.add(new Change(cause.stamp, period, value - click.billed));
            click.billed = value;
        }
        int invoice(int period) { return changes.stream().filter(c -> c.period == period).mapToInt(Change::amount).sum(); }
    }

    static int value(int cost, List<Row> standing) {
        Row latest = null;
        for (Row v : standing) if (v.kind == Kind.VOID) return 0; else if (latest == null || v.rank > latest.rank) latest = v;
        return latest == null ? cost : latest.amount;
    }

    /** Runs the history, with the rules' passes, and says what is wrong. */
    static String play(List<Row> history, Reading reading) {
        Books books = new Books(reading);
        List<Row> rules = new ArrayList<>(), given = new ArrayList<>(), meant = new ArrayList<>();
        int position = 0;
        for (Row row : history) {
            boolean isNew = row.rank == ++position;
            if (!isNew && meant.stream().noneMatch(m -> m.rank == row.rank)) continue; // Nobody repeats what was rejected.
            if (row.rule && row.isVerdict()) { if (isNew) { rules.add(row); meant.add(row); } }
            else if (row.rule && row.kind == Kind.RETRACT) {
                rules.removeIf(rule -> rule.key == row.key); meant.add(row);
                for (Row v : given) if (v.key / 100 == row.key) books.add(new Row(row.stamp, Kind.RETRACT, NONE, 0, v.key, 0, true, 0));
            } else if (books.add(row.ranked(position)) != Answer.REJECTED && isNew) meant.add(row);
            for (Row rule : rules) for (Books.Click click : books.clicks) {
                int time = click.row.time, key = rule.key * 100 + time + 10;
                boolean ended = reading == Reading.RULE_ENDS_AFTER_24_H && click.row.rank > rule.rank && click.row.stamp > rule.time + 1 + DAY;
                if (Math.abs(time - rule.time) > 1 || ended || given.stream().anyMatch(v -> v.key == key)) continue;
                given.add(new Row(row.stamp + (row.isAttempt() && row.rule ? 1 : 0), rule.kind, time, rule.amount, key, rule.rank, true, rule.real));
                books.add(given.getLast());
            }
        }
        int due = -meant.stream().filter(m -> m.kind == Kind.CREDIT).mapToInt(Row::amount).sum();
        for (int real = 0; real < 2; real++) {
            int billed = 0, count = 0;
            for (Books.Click click : books.clicks) if (click.row.real == real) { billed += click.billed; count++; }
            String wrong = judge(real, meant, billed, count);
            if (wrong != null) return wrong;
            due += billed;
        }
        if (books.changes.stream().anyMatch(c -> c.stamp >= (c.period + 1) * DAY + GRACE)) return "a sealed period changes";
        int invoiced = books.changes.stream().mapToInt(Books.Change::amount).sum();
        return invoiced == due ? null : "invoices add up to " + invoiced + ", not " + due;
    }

    static String judge(int real, List<Row> meant, int billed, int count) {
        List<Row> sent = meant.stream().filter(m -> m.isAttempt() && m.real == real).toList(), sure = new ArrayList<>(), unsure = new ArrayList<>();
        if (count != Math.min(1, sent.size())) return "the click of " + TIMES[real] * 12 + "h counts " + count + " times";
        if (count == 0) return null;
        for (Row v : meant)
            if (v.isVerdict() && v.real == real && meant.stream().noneMatch(m -> m.kind == Kind.RETRACT && m.key == v.key)) (isPromised(v, sent) ? sure : unsure).add(v);
        for (int some = 0; some < 1 << unsure.size(); some++) {
            List<Row> standing = new ArrayList<>(sure);
            for (int i = 0; i < unsure.size(); i++) if ((some >> i & 1) != 0) standing.add(unsure.get(i));
            if (value(COSTS[real], standing) == billed) return null;
        }
        return "the click of " + TIMES[real] * 12 + "h is billed " + billed + ", not " + value(COSTS[real], sure);
    }

    /** Any other verdict may stay unmatched, but must touch no other click. */
    static boolean isPromised(Row v, List<Row> sent) {
        return v.rule || sent.stream().anyMatch(a -> a.rank < v.rank ? v.time != NONE || v.stamp - a.stamp <= HORIZON
                : a.kind == Kind.BACKFILL && a.time <= v.stamp + HORIZON && a.stamp - TIMES[v.real] <= REACH || a == sent.getFirst() && a.stamp - v.stamp <= DAY);
    }

    static List<Row> moves(Universe universe, List<Row> history, int now) {
        List<Row> moves = new ArrayList<>();
        int n = history.size() + 1;
        boolean hasRule = history.stream().anyMatch(h -> h.rule && h.isVerdict());
        for (int real = 0; real < (universe == Universe.REUSED ? 2 : 1); real++) {
            int time = TIMES[real], age = now - time;
            boolean recent = false, retrying = false;
            Set<Integer> times = new TreeSet<>(List.of(time, time - 1));
            for (Row h : history) if (h.isAttempt() && h.real == real) {
                times.add(h.time); recent |= now - h.stamp <= HORIZON; retrying |= h.kind == Kind.SEND && now - h.stamp <= HORIZON;
            }
            if (age >= 0 && age <= DAY) moves.add(new Row(now, Kind.SEND, time, COSTS[real], 0, n, false, real));
            if (universe == Universe.RESTAMPED && retrying && age > 0) moves.add(new Row(now, Kind.SEND, now, COSTS[real], 0, n, false, real));
            for (int t : times) for (boolean lag : hasRule ? List.of(false, true) : List.of(false))
                if (age >= 0 && now - t <= REACH) moves.add(new Row(now, Kind.BACKFILL, t, COSTS[real], 0, n, lag, real));
            if (age >= -1 && age < REACH) for (Kind kind : List.of(Kind.VOID, Kind.REPRICE)) {
                int price = kind == Kind.VOID ? 0 : n;
                moves.add(new Row(now, kind, time, price, n, n, false, real));
                if (universe != Universe.REUSED || recent) moves.add(new Row(now, kind, NONE, price, n, n, false, real));
                if (universe != Universe.RESTAMPED && age < REACH - 1) moves.add(new Row(now, kind, time, price, n, n, true, real));
            }
        }
        if (universe == Universe.UNIQUE && history.stream().noneMatch(h -> h.kind == Kind.CREDIT)) moves.add(new Row(now, Kind.CREDIT, NONE, 7, n, n, false, 0));
        for (int i = 0; i < history.size(); i++) {
            Row h = history.get(i);
            if (h.isAttempt() || h.rank != i + 1) continue;
            if (!h.rule && (universe != Universe.REUSED || h.time != NONE || !h.isVerdict())) moves.add(h.at(now));
            if (!h.isVerdict() || h.key != h.rank || now - h.stamp >= REACH) continue;
            moves.add(new Row(now, Kind.RETRACT, NONE, 0, h.key, n, h.rule, 0));
            // The same file, mended: with a time, or another price.
            if (universe == Universe.UNIQUE && !h.rule && now < REACH && (h.time == NONE || h.kind == Kind.REPRICE))
                moves.add(new Row(now, h.kind, 0, h.kind == Kind.VOID ? 0 : n, h.key, n, false, 0));
        }
        return moves;
    }
    static int earliest(List<Row> history) { return history.isEmpty() ? -1 : history.getLast().stamp + (history.getLast().isAttempt() && history.getLast().rule ? 1 : 0); }

    static long histories;
    static String search(Universe universe, Reading reading, List<Row> history, int depth) {
        if (depth == 0) { histories++; String wrong = play(history, reading); return wrong == null ? null : history + ": " + wrong; }
        for (int now = earliest(history); now <= 13; now++) for (Row move : moves(universe, history, now)) {
            history.add(move);
            String wrong = search(universe, reading, history, depth - 1);
            history.removeLast();
            if (wrong != null) return wrong;
        }
        return null;
    }

    static String sample(Reading reading, int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Row> history = new ArrayList<>();
        while (history.size() < 14) {
            List<Row> moves = moves(Universe.values()[seed % 3], history, earliest(history) + (random.nextBoolean() ? 0 : random.nextInt(random.nextInt(6) == 0 ? 14 : 3)));
            if (moves.isEmpty()) break;
            history.add(moves.get(random.nextInt(moves.size())));
            String wrong = play(history, reading);
            if (wrong != null) return "seed " + seed + " " + history + ": " + wrong;
        }
        return null;
    }

    /** The most ticks of archive before a period that its recount needed, over meaningless histories of this length. Credits aside. */
    static int lookback(Reading reading, int ticks, int seeds) {
        int most = 0;
        for (int seed = 0; seed < seeds; seed++) {
            Random r = new Random(seed * 0x9E3779B97F4A7C15L);
            Books all = new Books(reading);
            int keys = 1 + r.nextInt(6), gap = 2 + r.nextInt(6), kinds = r.nextBoolean() ? 5 : 2, spread = 1 + r.nextInt(REACH + 1), now = 0;
            for (int n = 1; now < ticks; n++, now += r.nextInt(gap)) {
                Kind kind = kinds == 2 ? Kind.BACKFILL : Kind.values()[r.nextInt(kinds)];
                int time = kind == Kind.SEND ? now - r.nextInt(DAY + 1) : kind == Kind.RETRACT || kind != Kind.BACKFILL && r.nextInt(3) == 0 ? NONE : now - r.nextInt(spread);
                all.add(new Row(now, kind, time, kind == Kind.VOID || kind == Kind.RETRACT ? 0 : 1 + r.nextInt(99), 1 + r.nextInt(keys), n, false, 0));
            }
            int period = period(all.archive.getLast().stamp - GRACE), start = period * DAY + GRACE;
            for (int back = ticks; back >= most; back--) {
                Books part = new Books(reading);
                for (Row row : all.archive) if (row.stamp >= start - back) part.add(row);
                if (part.invoice(period) != all.invoice(period)) most = back + 1;
            }
        }
        return most;
    }

    public static void main(String[] args) {
        int depth = args.length > 0 ? Integer.parseInt(args[0]) : 4, seeds = args.length > 1 ? Integer.parseInt(args[1]) : 300_000;
        for (Reading reading : args.length > 2 ? Arrays.stream(args).skip(2).map(Reading::valueOf).toList() : List.of(Reading.values())) {
            String wrong = null;
            histories = 0;
            for (int d = 1; d <= depth; d++) for (Universe universe : Universe.values()) if (wrong == null) wrong = search(universe, reading, new ArrayList<>(), d);
            for (int seed = 0; seed < seeds && wrong == null; seed++) wrong = sample(reading, seed);
            System.out.println(reading + ": " + (wrong != null ? wrong : "clean in all %,d histories of up to %d steps, and %,d of up to 14".formatted(histories, depth, seeds)));
            if (reading == Reading.CORRECTED || reading == Reading.CLICKS_ONLY)
                System.out.println("    recounts looked back " + lookback(reading, 60, seeds / 10) + " of 60 ticks, and " + lookback(reading, 120, seeds / 30) + " of 120");
        }
    }
}
