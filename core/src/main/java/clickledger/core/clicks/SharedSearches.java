package clickledger.core.clicks;

import static clickledger.core.clicks.Writes.VerdictGroup.FRESH_MS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import clickledger.core.clicks.ids.HistorySearches;
import clickledger.core.clicks.verdicts.SteppedSearch;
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
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's searches of one kind, for targets of type {@code T}. One can take minutes, so it belongs to the question and not to the
 * request: the request is refused before its sender gives up, and a repeat joins the search or gets its result. A search that nobody
 * asks for any more is dropped. On the loop only.
 */
final class SharedSearches<T, A> {
    /** Leaves a second of the gateway's four for storing. */
    private static final long WAIT_MS = 3000;

    /** A request in a hurry waits for no question that has been open this long. */
    private static final long HURRIED_MS = 1000;

    /** A sender that is silent for so long has given up. */
    private static final long WANTED_MS = 60_000;

    private static final long LOOK_MS = 200;

    /** A quicker search is simply done again. */
    private static final long SLOW_MS = 500;

    private static final int MAX_SMALL_QUESTIONS = 100;

    /** As many as one request can have. */
    private static final int MAX_KEPT_ANSWERS = 10_000;

    /** For the waiting requests and their questions. An author may hold as much as it leaves free. */
    private static final long MAX_BYTES = 32 << 20;

    private static final int QUESTION_BYTES = 1024;

    /**
     * What a request asks.
     *
     * @param key equal for the questions that share an answer
     * @param stampMs the shard's when the target was made, which may leave out what is stored later
     */
    record Question<T>(Object key, String clickId, T target, long stampMs) {}

    /** Makes a question whose answer can be gone on from, so that it may take any time. */
    interface Sequel<T, A> {
        /** It is given the answer to the sequel before, if there was one. */
        Question<T> of(Question<T> question, @Nullable Answer<A> earlier);
    }

    /** It covers all that was stored up to the stamp. */
    record Answer<A>(long stampMs, A found) {}

    /**
     * A request that waits for answers.
     *
     * @param author whose turns and memory it uses
     * @param sinceMs the loop's time at which its wait began
     * @param isHurried whether other senders wait with it
     */
    record Asker(String author, int bytes, long sinceMs, boolean isHurried) {}

    private final class Sought {
        final Question<T> question;
        final Line line;
        final long beganMs = loop.elapsedMs();
        long askedMs;
        boolean isSequel;
        boolean wasSlow;
        boolean isDropped;

        @Nullable
        Answer<A> answer;

        @Nullable
        Throwable failure;

        Sought(Question<T> question, Line line) {
            this.question = question;
            this.line = line;
        }

        boolean isFresh() {
            return stampMs.getAsLong() - question.stampMs() <= FRESH_MS;
        }

        boolean isOfUse() {
            return isFresh() || (isSequel && answer == null);
        }

        boolean isOverdue() {
            return answer == null && loop.elapsedMs() - beganMs >= HURRIED_MS;
        }

        boolean isAbandoned() {
            return loop.elapsedMs() - askedMs > WANTED_MS;
        }
    }

    private final class Waiter {
        final Asker asker;
        final List<Sought> asked;
        final CompletableFuture<List<Answer<A>>> answers = new CompletableFuture<>();

        Waiter(Asker asker, List<Sought> asked) {
            this.asker = asker;
            this.asked = asked;
        }

        boolean hasWaitedEnough() {
            return loop.elapsedMs() - asker.sinceMs() >= WAIT_MS
                    || (asker.isHurried() && asked.stream().anyMatch(Sought::isOverdue));
        }
    }

    /** An author's single voids don't wait for its files of thousands. */
    private record LineName(String author, boolean isLarge) {}

    /** The questions that come during a search share the next, and so the reads of their ids. */
    private final class Line {
        final LineName name;
        final Set<Sought> next = new LinkedHashSet<>();
        int searches;
        long beganMs;

        Line(LineName name) {
            this.name = name;
        }

        void beginIfDue() {
            boolean isDue = searches == 0 || (searches < searchesAtOnce && loop.elapsedMs() - beganMs >= LOOK_MS);
            if (isDue && !next.isEmpty()) {
                List<Sought> running = new ArrayList<>(next);
                next.clear();
                searches++;
                beganMs = loop.elapsedMs();
                List<T> targets =
                        running.stream().map(one -> one.question.target()).toList();
                step(newSearch.apply(targets), running);
            } else if (searches == 0) {
                lines.remove(name, this);
            }
        }

        private void step(SteppedSearch<T, A> search, List<Sought> running) {
            loop.whenDone(steps.run(name.author(), search::step), (found, failure) -> {
                for (Sought one : running) {
                    if (failure != null) {
                        one.failure = failure;
                        drop(one);
                    } else if (found.containsKey(one.question.target())) {
                        one.answer = new Answer<>(one.question.stampMs(), found.get(one.question.target()));
                        one.wasSlow = loop.elapsedMs() - one.beganMs >= SLOW_MS;
                    }
                }
                running.removeIf(one -> one.isDropped || one.answer != null);
                if (running.isEmpty()) {
                    searches--;
                    beginIfDue();
                } else {
                    search.keepOnly(
                            running.stream().map(one -> one.question.clickId()).collect(toSet()));
                    step(search, running);
                }
                answerWaiters();
            });
        }
    }

    private final Function<List<T>, SteppedSearch<T, A>> newSearch;
    private final @Nullable Sequel<T, A> sequel;
    private final int searchesAtOnce;
    private final Loop loop;
    private final LongSupplier stampMs;
    private final HistorySearches steps;
    private final Map<LineName, Line> lines = new LinkedHashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /** The questions whose answer no request has taken. */
    private final Map<Object, Sought> sought = new HashMap<>();

    /** Slow answers that were taken. A rejected void leaves no key in the shard, and its sender may not have heard. */
    private final SequencedMap<Object, Sought> kept = new LinkedHashMap<>();

    private final Map<String, Long> bytesByAuthor = new HashMap<>();
    private long heldBytes;
    private boolean isLooking;

    /**
     * @param sequel replaces a question that has grown too old. With none, it is asked anew
     * @param searchesAtOnce in one line. With more than one, later questions pass a slow search, and share fewer reads
     */
    SharedSearches(
            HistorySearches steps,
            Loop loop,
            LongSupplier stampMs,
            Function<List<T>, SteppedSearch<T, A>> newSearch,
            @Nullable Sequel<T, A> sequel,
            int searchesAtOnce) {
        this.searchesAtOnce = searchesAtOnce;
        this.sequel = sequel;
        this.steps = steps;
        this.loop = loop;
        this.stampMs = stampMs;
        this.newSearch = newSearch;
    }

    /** Gives the answers in order, or fails with {@code OVERLOADED} while the search goes on. */
    CompletableFuture<List<Answer<A>>> find(Asker asker, List<Question<T>> questions) {
        if (questions.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        String author = asker.author();
        boolean isFull = bytesByAuthor.getOrDefault(author, 0L) >= MAX_BYTES - heldBytes;
        List<Sought> asked = new ArrayList<>();
        for (Question<T> question : questions) {
            Sought one = sought.getOrDefault(question.key(), kept.get(question.key()));
            boolean isLarge = questions.size() > MAX_SMALL_QUESTIONS;
            if (one == null || !one.isOfUse()) {
                // One that is replaced frees what its successor takes.
                boolean hasRoom = !isFull || sought.containsKey(question.key());
                one = hasRoom ? replace(one, author, question, isLarge) : null;
            }
            if (one != null) {
                one.askedMs = loop.elapsedMs();
                asked.add(one);
            }
        }
        beginSearches();
        lookLater();
        // An author's own questions may be what fills its share, so it can always take their answers.
        if (asked.size() == questions.size() && asked.stream().allMatch(one -> one.answer != null)) {
            return CompletableFuture.completedFuture(take(asked));
        }
        Waiter waiter = new Waiter(asker, asked);
        // What an old sequel finds is only for the next one.
        if (isFull || waiter.hasWaitedEnough() || !asked.stream().allMatch(Sought::isFresh)) {
            return CompletableFuture.failedFuture(stillSearching());
        }
        waiters.add(waiter);
        charge(author, asker.bytes());
        return waiter.answers;
    }

    /** Whether the question with this key has been open for longer than a request in a hurry waits. */
    boolean isOverdue(Object key) {
        Sought one = sought.get(key);
        return one != null && one.isOverdue();
    }

    /** Ends all searches, and refuses the requests that wait for them. */
    void stop(Refusal why) {
        List.copyOf(sought.values()).forEach(this::drop);
        kept.clear();
        endWaits(_ -> true).forEach(waiter -> waiter.answers.completeExceptionally(why));
    }

    private void beginSearches() {
        List.copyOf(lines.values()).forEach(Line::beginIfDue);
    }

    private Sought replace(@Nullable Sought old, String author, Question<T> question, boolean isLarge) {
        if (old != null) {
            drop(old);
        }
        if (old == null || sequel == null) {
            return add(author, question, isLarge);
        }
        Sought one = add(author, sequel.of(question, old.isSequel ? old.answer : null), isLarge);
        one.isSequel = true;
        return one;
    }

    private Sought add(String author, Question<T> question, boolean isLarge) {
        Sought one = new Sought(question, lines.computeIfAbsent(new LineName(author, isLarge), Line::new));
        one.line.next.add(one);
        sought.put(question.key(), one);
        charge(author, QUESTION_BYTES);
        return one;
    }

    private void drop(Sought one) {
        Object key = one.question.key();
        if (sought.remove(key, one)) {
            one.isDropped = true;
            charge(one.line.name.author(), -QUESTION_BYTES);
            one.line.next.remove(one);
        }
    }

    private List<Answer<A>> take(List<Sought> asked) {
        for (Sought one : asked) {
            drop(one);
            if (one.wasSlow) {
                kept.putLast(one.question.key(), one);
            }
            if (kept.size() > MAX_KEPT_ANSWERS) {
                kept.pollFirstEntry();
            }
        }
        return asked.stream().map(one -> requireNonNull(one.answer)).toList();
    }

    private void answerWaiters() {
        for (Waiter waiter :
                endWaits(each -> each.asked.stream().allMatch(one -> one.answer != null || one.failure != null))) {
            waiter.asked.stream()
                    .map(one -> one.failure)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresentOrElse(
                            waiter.answers::completeExceptionally, () -> waiter.answers.complete(take(waiter.asked)));
        }
    }

    private List<Waiter> endWaits(Predicate<Waiter> isOver) {
        List<Waiter> ended = waiters.stream().filter(isOver).toList();
        waiters.removeIf(isOver);
        ended.forEach(waiter -> charge(waiter.asker.author(), -waiter.asker.bytes()));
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
        beginSearches();
        endWaits(Waiter::hasWaitedEnough).forEach(waiter -> waiter.answers.completeExceptionally(stillSearching()));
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
                "is still searching for the clicks of these or earlier items; send them again within a minute");
    }
}
