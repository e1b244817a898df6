package clickledger.core.clicks;

import static clickledger.core.clicks.Writes.VerdictGroup.FRESH_MS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.NearClicks;
import clickledger.core.clicks.verdicts.NearClicks.Target;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's searches for the clicks of voids. One can take minutes, so it belongs to the void and not to the request: the
 * request is refused before its sender gives up, and a repeat joins the search or gets its result. A search that nobody asks
 * for any more is dropped. On the loop only.
 */
final class VoidSearches {
    /** Leaves a second of the gateway's four for storing. */
    private static final long WAIT_MS = 3000;

    /** A sender that is silent for so long has given up. */
    private static final long WANTED_MS = 60_000;

    private static final long LOOK_MS = 200;

    /** A quicker search is simply done again. */
    private static final long SLOW_MS = 500;

    private static final int MAX_SMALL_VOIDS = 100;

    /** As many as one request can have. */
    private static final int MAX_KEPT_ANSWERS = 10_000;

    /** For the waiting requests and their voids. An author may hold as much as it leaves free. */
    private static final long MAX_BYTES = 32 << 20;

    private static final int VOID_BYTES = 1024;

    /**
     * What a void and its repeats have in common.
     *
     * @param latestClick of the id, so that a repeat never gets an answer from before that click
     */
    record Key(
            String author,
            String verdictId,
            String clickId,
            long eventTimeMs,
            @Nullable Long advertiserId,
            @Nullable Charge latestClick) {}

    record Question(Key key, Target target) {}

    /** It covers all that was stored up to the stamp. */
    record Answer(long stampMs, List<Candidate> candidates) {}

    private final class Sought {
        final Question question;
        final Line line;
        final long beganStampMs = stampMs.getAsLong();
        final long beganMs = loop.elapsedMs();
        long askedMs;
        boolean wasSlow;
        boolean isDropped;

        @Nullable
        Answer answer;

        @Nullable
        Throwable failure;

        Sought(Question question, Line line) {
            this.question = question;
            this.line = line;
        }

        boolean isFresh() {
            return stampMs.getAsLong() - beganStampMs <= FRESH_MS;
        }

        boolean isAbandoned() {
            return loop.elapsedMs() - askedMs > WANTED_MS;
        }
    }

    private record Waiter(
            long sinceMs, String author, int bytes, List<Sought> voids, CompletableFuture<List<Answer>> answers) {}

    /** An author's single voids don't wait for its files of thousands. */
    private record LineName(String author, boolean isLarge) {}

    /** Runs one search at a time. The voids that come meanwhile share the next, and so the reads of their ids. */
    private final class Line {
        final LineName name;
        final Set<Sought> next = new LinkedHashSet<>();
        final List<Sought> running = new ArrayList<>();

        Line(LineName name) {
            this.name = name;
        }

        void begin() {
            running.clear();
            running.addAll(next);
            next.clear();
            if (running.isEmpty()) {
                lines.remove(name);
                return;
            }
            List<Target> targets =
                    running.stream().map(one -> one.question.target()).toList();
            step(new NearClicks(targets, stampMs.getAsLong() + FRESH_MS, ids.nextPosition()));
        }

        private void step(NearClicks search) {
            loop.whenDone(steps.run(name.author(), search::step), (found, failure) -> {
                for (Sought one : running) {
                    if (failure != null) {
                        one.failure = failure;
                        drop(one);
                    } else if (found.containsKey(one.question.target())) {
                        one.answer = new Answer(one.beganStampMs, found.get(one.question.target()));
                        one.wasSlow = loop.elapsedMs() - one.beganMs >= SLOW_MS;
                    }
                }
                running.removeIf(one -> one.isDropped || one.answer != null);
                if (running.isEmpty()) {
                    begin();
                } else {
                    search.keepOnly(running.stream()
                            .map(one -> one.question.key().clickId())
                            .collect(toSet()));
                    step(search);
                }
                answerWaiters();
            });
        }
    }

    private final IdIndex ids;
    private final Loop loop;
    private final LongSupplier stampMs;
    private final HistorySearches steps;
    private final Map<LineName, Line> lines = new LinkedHashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /** The voids whose answer no request has taken. */
    private final Map<Key, Sought> sought = new HashMap<>();

    /** Slow answers that were taken. A rejected void leaves no key in the shard, and its sender may not have heard. */
    private final SequencedMap<Key, Sought> kept = new LinkedHashMap<>();

    private final Map<String, Long> bytesByAuthor = new HashMap<>();
    private long heldBytes;
    private boolean isLooking;

    VoidSearches(IdIndex ids, Loop loop, LongSupplier stampMs) {
        this.ids = ids;
        this.loop = loop;
        this.stampMs = stampMs;
        steps = new HistorySearches(ids, loop);
    }

    /**
     * Gives the answers in order, or fails with {@code OVERLOADED} while the search goes on.
     *
     * @param bytes of the request that waits for them
     */
    CompletableFuture<List<Answer>> find(List<Question> questions, int bytes) {
        String author = questions.getFirst().key().author();
        boolean isFull = bytesByAuthor.getOrDefault(author, 0L) >= MAX_BYTES - heldBytes;
        List<Sought> voids = new ArrayList<>();
        for (Question question : questions) {
            Sought one = earlier(question.key());
            if (one == null && !isFull) {
                one = add(question, questions.size() > MAX_SMALL_VOIDS);
            }
            if (one != null) {
                one.askedMs = loop.elapsedMs();
                voids.add(one);
            }
        }
        lines.values().stream().filter(line -> line.running.isEmpty()).toList().forEach(Line::begin);
        lookLater();
        // An author's own voids may be what fills its share, so it can always take their answers.
        if (voids.size() == questions.size() && voids.stream().allMatch(one -> one.answer != null)) {
            return CompletableFuture.completedFuture(take(voids));
        }
        if (isFull) {
            return CompletableFuture.failedFuture(stillSearching());
        }
        Waiter waiter = new Waiter(loop.elapsedMs(), author, bytes, voids, new CompletableFuture<>());
        waiters.add(waiter);
        charge(author, bytes);
        return waiter.answers();
    }

    /** Ends all searches, and refuses the requests that wait for them. */
    void stop(Refusal why) {
        List.copyOf(sought.values()).forEach(this::drop);
        kept.clear();
        endWaits(_ -> true).forEach(waiter -> waiter.answers().completeExceptionally(why));
    }

    private @Nullable Sought earlier(Key key) {
        Sought one = sought.getOrDefault(key, kept.get(key));
        if (one == null || one.isFresh()) {
            return one;
        }
        drop(one);
        return null;
    }

    private Sought add(Question question, boolean isLarge) {
        String author = question.key().author();
        Sought one = new Sought(question, lines.computeIfAbsent(new LineName(author, isLarge), Line::new));
        one.line.next.add(one);
        sought.put(question.key(), one);
        charge(author, VOID_BYTES);
        return one;
    }

    private void drop(Sought one) {
        Key key = one.question.key();
        if (sought.remove(key, one)) {
            one.isDropped = true;
            charge(key.author(), -VOID_BYTES);
            one.line.next.remove(one);
        }
    }

    private List<Answer> take(List<Sought> voids) {
        for (Sought one : voids) {
            drop(one);
            if (one.wasSlow) {
                kept.putLast(one.question.key(), one);
            }
            if (kept.size() > MAX_KEPT_ANSWERS) {
                kept.pollFirstEntry();
            }
        }
        return voids.stream().map(one -> requireNonNull(one.answer)).toList();
    }

    private void answerWaiters() {
        for (Waiter waiter :
                endWaits(each -> each.voids().stream().allMatch(one -> one.answer != null || one.failure != null))) {
            waiter.voids().stream()
                    .map(one -> one.failure)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresentOrElse(
                            waiter.answers()::completeExceptionally,
                            () -> waiter.answers().complete(take(waiter.voids())));
        }
    }

    private List<Waiter> endWaits(Predicate<Waiter> isOver) {
        List<Waiter> ended = waiters.stream().filter(isOver).toList();
        waiters.removeIf(isOver);
        ended.forEach(waiter -> charge(waiter.author(), -waiter.bytes()));
        return ended;
    }

    private void lookLater() {
        if (!isLooking && !(sought.isEmpty() && kept.isEmpty() && waiters.isEmpty())) {
            isLooking = true;
            loop.schedule(LOOK_MS, this::look);
        }
    }

    private void look() {
        isLooking = false;
        long overdueMs = loop.elapsedMs() - WAIT_MS;
        endWaits(waiter -> waiter.sinceMs() <= overdueMs)
                .forEach(waiter -> waiter.answers().completeExceptionally(stillSearching()));
        sought.values().stream().filter(Sought::isAbandoned).toList().forEach(this::drop);
        kept.values().removeIf(Sought::isAbandoned);
        lookLater();
    }

    private void charge(String author, long bytes) {
        heldBytes += bytes;
        bytesByAuthor.merge(author, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    private static Refusal stillSearching() {
        return new Refusal(
                Refusal.Code.OVERLOADED,
                "is still searching for the clicks of these or earlier voids; send them again within a minute");
    }
}
