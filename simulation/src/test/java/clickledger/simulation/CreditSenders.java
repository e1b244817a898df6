package clickledger.simulation;

import static clickledger.simulation.world.Invariant.CREDITS_COUNT_ONCE;

import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import clickledger.testkit.CreditModel;
import clickledger.testkit.CreditModel.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends credits whose ids often meet, repeats each request until it is answered, and reads the ledger of credits. */
final class CreditSenders {
    private static final long TIMEOUT_MS = 4000;
    private static final String AUTHOR = "finance";

    /** Two of these fill a volume, so that some schedules write and merge files. */
    private static final String LONG_REASON = "x".repeat(270_000);

    record Told(GivenCredit credit, Answer answer) {}

    private final World world;
    private final Scheduler scheduler;
    private final PartDice random;
    private final boolean fillsVolumes;
    private final List<GivenCredit> sent = new ArrayList<>();
    private final List<Told> told = new ArrayList<>();
    private final List<CreditEntry> seen = new ArrayList<>();
    private int unanswered;

    CreditSenders(World world) {
        this.world = world;
        scheduler = world.scheduler();
        random = scheduler.dice("credits");
        fillsVolumes = random.nextInt(12) == 0;
    }

    /** All entries, read from a healed cluster and judged afresh. */
    static CreditModel modelOf(Inspector inspector) {
        CreditModel model = new CreditModel(inspector.world().spec().calendar());
        List<CreditEntry> entries = new ArrayList<>();
        for (boolean more = true; more; ) {
            CreditRequests.Entries page = inspector.ask(
                    ShardId.CONTROL, new CreditRequests.ListEntries(AUTHOR, null, null, entries.size(), 1000));
            entries.addAll(page.unpack());
            more = page.more();
        }
        entries.forEach(entry -> model.add(entry.credit(), entry.author(), entry.stampMs()));
        inspector.check(
                entries.equals(model.entries()), CREDITS_COUNT_ONCE, () -> "an id repeats, or the numbers have a gap");
        return model;
    }

    int confirmed() {
        return told.size();
    }

    /** For a restored cluster. */
    void continueFrom(CreditSenders old, int confirmedBeforeBackup) {
        sent.addAll(old.sent);
        told.addAll(old.told.subList(0, confirmedBeforeBackup));
    }

    boolean allAnswered() {
        return unanswered == 0;
    }

    void act() {
        int kind = random.nextInt(10);
        if (kind == 0) {
            List<GivenCredit> credits =
                    Stream.generate(this::draw).limit(1 + random.nextInt(3)).toList();
            unanswered++;
            send(credits);
        } else if (kind == 1) {
            Long advertiserId = random.nextBoolean() ? null : 1 + random.nextLong(6);
            var _ = world.outside()
                    .callLeader(
                            ShardId.CONTROL,
                            new CreditRequests.ListEntries(
                                    AUTHOR, advertiserId, null, random.nextInt(sent.size() + 1), 2),
                            TIMEOUT_MS)
                    .thenAccept(page -> seen.addAll(page.unpack()));
        }
    }

    void audit(Inspector inspector) {
        List<CreditEntry> entries = modelOf(inspector).entries();
        Map<String, GivenCredit> byId = entries.stream()
                .collect(Collectors.toMap(entry -> entry.credit().id(), CreditEntry::credit));
        inspector.check(
                sent.containsAll(byId.values()), CREDITS_COUNT_ONCE, () -> "a credit is stored that nobody sent");
        inspector.check(entries.containsAll(seen), CREDITS_COUNT_ONCE, () -> "an entry that was read has changed");
        Set<String> accepted = new HashSet<>();
        for (Told each : told) {
            String id = each.credit().id();
            boolean fits = switch (each.answer()) {
                case ACCEPTED -> each.credit().equals(byId.get(id)) && accepted.add(id);
                case DUPLICATE -> each.credit().equals(byId.get(id));
                case CONFLICT -> byId.containsKey(id) && !each.credit().equals(byId.get(id));
                case IN_FUTURE -> false;
            };
            inspector.check(
                    fits,
                    CREDITS_COUNT_ONCE,
                    () -> id + " was answered " + each.answer() + ", which the ledger contradicts");
        }
    }

    private GivenCredit draw() {
        GivenCredit credit = !sent.isEmpty() && random.nextInt(4) == 0
                ? sent.get(random.nextInt(sent.size()))
                : new GivenCredit(
                        "credit-" + random.nextInt(40),
                        1 + random.nextLong(6),
                        (random.nextInt(3) == 0 ? -1 : 1)
                                * (random.nextInt(20) == 0
                                        ? GivenCredit.MAX_AMOUNT_MICROS
                                        : 2500 * (1 + random.nextLong(9))),
                        List.of(GivenCredit.Kind.values()).get(random.nextInt(4)),
                        fillsVolumes ? LONG_REASON : "why",
                        null,
                        null,
                        null);
        sent.add(credit);
        return credit;
    }

    private void send(List<GivenCredit> credits) {
        var _ = world.outside()
                .callLeader(ShardId.CONTROL, CreditRequests.Store.of(AUTHOR, credits, false), TIMEOUT_MS)
                .whenComplete((outcomes, failure) -> {
                    if (failure != null) {
                        scheduler.after(500, () -> send(credits));
                        return;
                    }
                    List<Answer> answers = CreditModel.answersOf(outcomes, credits.size());
                    IntStream.range(0, credits.size()).forEach(i -> told.add(new Told(credits.get(i), answers.get(i))));
                    unanswered--;
                });
    }
}
