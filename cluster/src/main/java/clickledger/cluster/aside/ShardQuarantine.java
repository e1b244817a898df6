package clickledger.cluster.aside;

import clickledger.cluster.aside.DropFolders.Drop;
import clickledger.cluster.aside.SetAside.Resent;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what becomes of the histories that one shard's replicas have dropped on this node. It runs on the node's loop.
 *
 * <ul>
 *   <li>One whose rows the shard has is deleted.
 *   <li>One with committed rows that the shard lacks is set aside. It stays until the shard has its rows, or an operator discards it.
 *   <li>One whose clicks were sent again stays unlisted while later rows can meet their new stamps. It is then compared once more, and set
 *       aside again if they have changed what an id counts.
 *   <li>One that can't be read is listed with those, but keeps its place: a later read may show that nothing was lost.
 *   <li>If the shard lacks only a last entry, nothing tells a lost write from one that a failover cut short. It is set aside
 *       if there is {@link LossEvidence}. Otherwise it stays for a while, in case an operator knows better.
 * </ul>
 */
final class ShardQuarantine {
    private static final Logger LOG = LoggerFactory.getLogger(ShardQuarantine.class);

    /** Twice the time for which a click can still be billed. */
    private static final long KEEP_UNCONFIRMED_MS = 48 * 3_600_000L;

    private static final int MAX_UNCONFIRMED = 16;

    private static final int READS_BEFORE_GIVING_UP = 10;

    private static final String MAY_BE_NO_LOSS =
            "nothing need be lost: these rows may never have been confirmed, as when an outage cuts a write short";

    private static final String MAY_HIDE_ROWS =
            "a part of the log fails its checksums, and may hide rows that are not counted";

    private static final String KEPT_WITH_OTHERS = "sent again, and kept while the shard's other folders are";

    /** A history, and what this run of the node has found out about it. */
    private static final class Case {
        Drop drop;

        /** Null until it has been compared with the shard. */
        @Nullable
        Long missingRows;

        @Nullable
        String problem;

        long lastTerm;
        int failedReads;

        Case(Drop drop) {
            this.drop = drop;
        }

        boolean isUnreadable() {
            return missingRows == null && failedReads >= READS_BEFORE_GIVING_UP;
        }

        boolean isListed() {
            return drop.isSetAside() || isUnreadable();
        }

        boolean isUnconfirmed() {
            return !drop.isSetAside() && !drop.isResent() && missingRows != null;
        }
    }

    private final ShardId shard;
    private final Machine machine;
    private final NodeLoop loop;
    private final DropFolders folders;
    private final Quarantine.Replicas replicas;
    private final LossEvidence evidence;
    private final PatientLeader leader;
    private final NavigableMap<Long, Case> cases = new TreeMap<>();
    private CompletableFuture<Done> lastTurn = Steps.done();
    private CompletableFuture<?> resending = Steps.done();
    private Resent resent = Resent.NONE;

    /** How often the folders may have changed, and how many of those changes {@link #cases} shows. */
    private long changes;

    private long listedChanges;

    ShardQuarantine(
            ShardId shard,
            Machine machine,
            DropFolders folders,
            Quarantine.Replicas replicas,
            LossEvidence evidence,
            PatientLeader leader) {
        this.shard = shard;
        this.machine = machine;
        this.folders = folders;
        this.replicas = replicas;
        this.evidence = evidence;
        this.leader = leader;
        loop = machine.loop();
    }

    void found(List<Drop> all) {
        cases.keySet().retainAll(all.stream().map(Drop::id).toList());
        all.forEach(drop -> cases.computeIfAbsent(drop.id(), _ -> new Case(drop)).drop = drop);
    }

    void changed() {
        changes++;
    }

    Stream<SetAside.Item> items() {
        return cases.values().stream()
                .filter(Case::isListed)
                .map(each -> new SetAside.Item(
                        each.drop.id(), shard.toString(), folderOf(each), each.missingRows, each.problem));
    }

    int unchecked() {
        long known = cases.values().stream()
                .filter(each ->
                        !each.isListed() && !each.drop.isResent() && (each.missingRows == null || followsLoss(each)))
                .count();
        return (int) Math.max(known, changes == listedChanges ? 0 : 1);
    }

    boolean isResending() {
        return !resending.isDone();
    }

    Resent resent() {
        return resent;
    }

    /** @param memoryBytes as for {@link #resend} */
    void checkIfIdle(long memoryBytes) {
        if (lastTurn.isDone()) {
            Futures.orLog(withCases(all -> forEach(all, this::check).thenCompose(_ -> recheckIfDue(memoryBytes))));
        }
    }

    CompletableFuture<?> check() {
        return withCases(all -> forEach(all, this::check));
    }

    /** @param memoryBytes for the rows of the ids that it has yet to read to their end */
    void resend(long memoryBytes) {
        if (!isResending()) {
            resent = Resent.NONE;
            resending = withCases(all -> shard.kind() != ShardId.Kind.CLICK
                    ? forEach(all, each -> resend(List.of(each), memoryBytes))
                    : resend(all, memoryBytes));
        }
    }

    CompletableFuture<Done> discard(long id) {
        if (!cases.containsKey(id)) {
            return Steps.done();
        }
        return inTurn(() -> {
            Case found = cases.get(id);
            if (found == null) {
                return Steps.done();
            }
            LOG.warn("an operator has discarded {}", folderOf(found));
            return delete(found);
        });
    }

    CompletableFuture<Done> close() {
        leader.giveUp();
        return lastTurn;
    }

    private CompletableFuture<Done> check(Case each) {
        if (each.drop.isResent()) {
            return Steps.done();
        }
        if (each.missingRows == null && !each.isUnreadable()) {
            return compare(each).thenCompose(missing -> decide(each, missing));
        }
        if (each.isListed()) {
            return Steps.done();
        }
        if (followsLoss(each)) {
            return setAside(each);
        }
        evidence.askOthers();
        long newer = cases.tailMap(each.drop.id(), false).values().stream()
                .filter(Case::isUnconfirmed)
                .count();
        long ageMs = machine.wallClock().millis() - each.drop.id();
        return newer >= MAX_UNCONFIRMED || ageMs >= KEEP_UNCONFIRMED_MS ? delete(each) : Steps.done();
    }

    private boolean followsLoss(Case each) {
        return evidence.mayHaveLost(each.lastTerm, each.drop.id());
    }

    private CompletableFuture<Done> decide(Case each, MissingRows missing) {
        if (missing.rows() == 0
                && missing.unread() == null
                && !missing.history().hasDamage()) {
            return delete(each);
        }
        if (each.drop.isSetAside() || each.drop.isResent() || !missing.hasCommittedRows()) {
            return Steps.done();
        }
        replicas.historyWasLost(
                shard,
                "the shard had gone on without writes that it had confirmed, so this node has set aside up to "
                        + missing.rows()
                        + switch (shard.kind()) {
                            case CONTROL -> " credits, rules and revocations";
                            case LEDGER -> " budget changes";
                            case CLICK -> " attempts and verdicts";
                        });
        return setAside(each);
    }

    /** It sends nothing if the shard can't be asked about one of the folders, since each may explain the others' rows. */
    private CompletableFuture<Done> resend(List<Case> group, long memoryBytes) {
        Map<Case, MissingRows> found = new LinkedHashMap<>();
        return Steps.drain(
                        new ArrayDeque<>(group),
                        each -> compare(each)
                                .thenCompose(missing -> decide(each, missing).thenRun(() -> found.put(each, missing)))
                                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof Refusal
                                        ? CompletableFuture.failedFuture(failure)
                                        : notSent(each, Refusal.of(failure).getMessage())
                                                .thenRun(() -> {})))
                .thenCompose(_ -> {
                    Resending sending = new Resending(loop, leader::write, found.values(), memoryBytes, false);
                    return sending.run()
                            .whenComplete((_, _) -> resent = resent.plus(sending.resent()))
                            .thenCompose(_ -> forEach(group, each -> noteWhatIsLeft(each, found.get(each), sending)))
                            .thenCompose(_ -> deleteOrKeep(group, found, sending.lastStampMs()));
                })
                .exceptionallyCompose(failure ->
                        forEach(group, each -> notSent(each, Refusal.of(failure).getMessage())));
    }

    /** While the shard can't be asked, the folders wait for the next check. */
    private CompletableFuture<Done> recheckIfDue(long memoryBytes) {
        List<Case> group =
                cases.values().stream().filter(each -> each.drop.isResent()).toList();
        if (group.isEmpty()) {
            return Steps.done();
        }
        // Only for its stamp. A divided shard takes no search that names no keys.
        return leader.ask(new ResendStories(List.of(), true))
                .thenCompose(end -> group.stream().allMatch(each -> each.drop.keptUntilMs() < end.stampMs())
                        ? recheck(group, memoryBytes)
                        : Steps.done())
                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof Refusal
                        ? Steps.done()
                        : forEach(
                                group, each -> notSent(each, Refusal.of(failure).getMessage())));
    }

    private CompletableFuture<Done> recheck(List<Case> group, long memoryBytes) {
        Map<Case, MissingRows> found = new LinkedHashMap<>();
        return Steps.drain(
                        new ArrayDeque<>(group), each -> compare(each).thenAccept(missing -> found.put(each, missing)))
                .thenCompose(_ -> {
                    Resending comparing = new Resending(loop, leader::write, found.values(), memoryBytes, true);
                    return comparing
                            .run()
                            .thenApply(_ -> found.values().stream()
                                    .map(MissingRows::unread)
                                    .filter(Objects::nonNull)
                                    .findFirst()
                                    .orElse(comparing.doubtful().laterProblem()));
                })
                .thenCompose(problem ->
                        forEach(latestFirst(found), each -> problem == null ? delete(each) : notSent(each, problem)));
    }

    /** A history that could not be sent is set aside, so that it shows. */
    private CompletableFuture<Done> notSent(Case each, @Nullable String why) {
        each.problem = why;
        return each.drop.isSetAside() || leader.isClosed() ? Steps.done() : setAside(each);
    }

    private CompletableFuture<Done> noteWhatIsLeft(Case each, @Nullable MissingRows missing, Resending sending) {
        if (missing == null) {
            return Steps.done();
        }
        if (missing.unread() != null) {
            return notSent(each, missing.unread());
        }
        if (sending.doubtful().count() > 0) {
            return notSent(each, leftOver(missing, sending));
        }
        each.problem = leftOver(missing, sending);
        return Steps.done();
    }

    /**
     * Folders go only once all of them have taken effect, since a repeat would misread one's rows without those before them. For the same
     * reason the latest rows go first.
     */
    private CompletableFuture<Done> deleteOrKeep(
            List<Case> group, Map<Case, MissingRows> found, OptionalLong lastStampMs) {
        List<Case> sent =
                latestFirst(found).stream().filter(each -> each.problem == null).toList();
        if (group.stream().noneMatch(each -> cases.containsValue(each) && each.isListed() && each.problem != null)) {
            return lastStampMs.isPresent() && needsRecheck(found.values())
                    ? forEach(sent, each -> keepUntil(each, lastStampMs.getAsLong() + ClickRules.HORIZON_MS))
                    : forEach(sent, this::delete);
        }
        sent.forEach(each -> each.problem = KEPT_WITH_OTHERS);
        return Steps.done();
    }

    private static List<Case> latestFirst(Map<Case, MissingRows> found) {
        return found.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(MissingRows::firstPosition).reversed()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** What release 0.3.0 had rescued must go at once, since a node that goes back would store it again. */
    private static boolean needsRecheck(Collection<MissingRows> sent) {
        return sent.stream().anyMatch(MissingRows::hasCommittedRows)
                && sent.stream().allMatch(missing -> missing.history().isOneLog());
    }

    private @Nullable String leftOver(MissingRows missing, Resending sending) {
        Resent sent = sending.resent();
        List<String> rest = new ArrayList<>();
        if (sent.tooOld() > 0) {
            rest.add(sent.tooOld() + " attempts were too old to bill");
        }
        long rejected = sent.leftOut() - sending.doubtful().count();
        if (rejected > 0) {
            rest.add(rejected
                    + switch (shard.kind()) {
                        case CONTROL -> " credits have ids that other credits have taken";
                        case LEDGER -> " budget changes conflict with others of their version or zone";
                        case CLICK -> " verdicts were a rule's voids or were rejected";
                    });
        }
        if (missing.history().hasDamage()) {
            rest.add("a part of the log fails its checksums");
        }
        String notSent = rest.isEmpty() ? null : "sent again, but " + String.join(", and ", rest);
        return joined(joined(notSent, sending.doubtful().problem()), missing.byHand());
    }

    private static @Nullable String joined(@Nullable String one, @Nullable String other) {
        return one == null ? other : other == null ? one : one + "; " + other;
    }

    private CompletableFuture<MissingRows> compare(Case each) {
        Drop drop = each.drop;
        return loop.blocking(() -> new DroppedHistory(machine.data(), drop, replicas))
                .thenCompose(history -> MissingRows.find(loop, history, leader))
                .thenApply(missing -> {
                    boolean isRead = missing.unread() == null;
                    boolean mayBeNoLoss = missing.rows() > 0 && !missing.hasCommittedRows();
                    each.lastTerm = missing.history().lastTerm();
                    String doubt = joined(
                            isRead && mayBeNoLoss ? MAY_BE_NO_LOSS : missing.unread(),
                            missing.history().hasDamage() ? MAY_HIDE_ROWS : null);
                    each.problem = joined(doubt, missing.byHand());
                    each.missingRows = isRead ? missing.rows() : null;
                    each.failedReads += isRead ? 0 : 1;
                    return missing;
                });
    }

    private CompletableFuture<Done> setAside(Case each) {
        Drop drop = each.drop;
        return loop.blocking(() -> folders.setAside(drop)).thenApply(aside -> {
            each.drop = aside;
            LOG.error("{} may lack confirmed rows, which are set aside in {}", shard, folderOf(each));
            return Done.DONE;
        });
    }

    private CompletableFuture<Done> keepUntil(Case each, long untilMs) {
        Drop drop = each.drop;
        return loop.blocking(() -> folders.keepUntil(drop, untilMs)).thenApply(kept -> {
            each.drop = kept;
            return Done.DONE;
        });
    }

    private CompletableFuture<Done> delete(Case each) {
        Drop drop = each.drop;
        return loop.blocking(() -> {
                    folders.delete(drop);
                    return Done.DONE;
                })
                .thenApply(done -> {
                    cases.remove(drop.id());
                    return done;
                });
    }

    /** It passes over those that are gone. It doesn't fail, and one history's failure holds up no other. */
    private CompletableFuture<Done> forEach(List<Case> some, Function<Case, CompletableFuture<Done>> step) {
        return Steps.drain(
                new ArrayDeque<>(some),
                each -> cases.containsValue(each)
                        ? step.apply(each).exceptionally(failure -> failed(each, failure))
                        : Steps.done());
    }

    /** Oldest first. It doesn't fail. */
    private CompletableFuture<?> withCases(Function<List<Case>, CompletableFuture<Done>> work) {
        return inTurn(() -> list().thenCompose(_ -> work.apply(List.copyOf(cases.values()))))
                .exceptionally(failure -> {
                    LOG.warn(
                            "cannot list what {} has dropped: {}",
                            shard,
                            Refusal.of(failure).getMessage());
                    return Done.DONE;
                });
    }

    private CompletableFuture<?> list() {
        long seen = changes;
        return seen == listedChanges
                ? Steps.done()
                : loop.blocking(() -> folders.list(shard)).thenAccept(all -> {
                    found(all);
                    listedChanges = seen;
                });
    }

    private Done failed(Case each, Throwable failure) {
        each.problem = Refusal.of(failure).getMessage();
        if (!(Refusal.unwrap(failure) instanceof Refusal)) {
            LOG.warn("{} stays for now: {}", folderOf(each), each.problem);
            each.failedReads++;
            // A rename that fails may have been made.
            changed();
        }
        return Done.DONE;
    }

    private String folderOf(Case each) {
        return machine.data().describe(each.drop.path());
    }

    private CompletableFuture<Done> inTurn(Supplier<CompletableFuture<Done>> work) {
        CompletableFuture<Done> outcome = lastTurn.thenCompose(_ -> leader.isClosed() ? Steps.done() : work.get());
        lastTurn = outcome.handle((_, _) -> Done.DONE);
        return outcome;
    }
}
