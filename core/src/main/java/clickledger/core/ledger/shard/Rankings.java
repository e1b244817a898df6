package clickledger.core.ledger.shard;

import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.read.Ranker;
import clickledger.core.ledger.read.Ranking;
import clickledger.core.ledger.read.TopAdsQuery;
import clickledger.core.ledger.store.Selection;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Mends;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Answers top ads. Ranking 250,000 ads over a day reads millions of rows, so a large ranking is kept and shared by all
 * who ask for it, and one for another publish or a shifted range starts from the nearest that is kept. Used on the loop.
 */
final class Rankings {
    private static final int MAX_KEPT = 64;

    /** What is kept, in rankings of the largest size. */
    private static final int KEPT_SIZES = 3;

    /** A large ranking holds sums of many ads while it is made. Two a caller, so that a quick one can pass a slow one. */
    private static final FairQueue.Limits LARGE = new FairQueue.Limits(3, 2, 32, Long.MAX_VALUE);

    private static final long ANSWER_WITHIN_MS = 2000;
    private static final long UNWANTED_AFTER_MS = 2 * ANSWER_WITHIN_MS;

    private final Loop loop;
    private final Mends mends;
    private final RunSet runSet;
    private final FairQueue queries;
    private final FairQueue large;
    private final int maxAds;

    /** Most recently used first. */
    private final List<Ranking> kept = new ArrayList<>();

    private final Map<TopAdsQuery, Job> jobs = new HashMap<>();

    private static final class Job {
        final CompletableFuture<Ranking> ranking = new CompletableFuture<>();
        volatile long askedMs;
    }

    Rankings(ReplicaContext context, RunSet runSet, FairQueue queries, LedgerLimits limits) {
        loop = context.loop();
        mends = context;
        this.runSet = runSet;
        this.queries = queries;
        maxAds = limits.heldAds();
        large = new FairQueue(loop, LARGE);
    }

    /** The query names a publish of the view that is shown, so any later view answers it alike. */
    CompletableFuture<TopAds> read(String caller, RunSet.Lease shown, ReadTopAds request) {
        return shown.<TopAdsQuery>read(work -> queries.query(caller, work), view -> TopAdsQuery.of(view, request))
                .thenComposeAsync(query -> page(caller, query), loop);
    }

    private CompletableFuture<TopAds> page(String caller, TopAdsQuery query) {
        if (jobs.containsKey(query) || keptFor(query).isPresent()) {
            return largePage(caller, query);
        }
        return runSet.<Optional<TopAds>>read(
                        work -> queries.query(caller, work),
                        view -> Ranker.quickly(view, query.selection(), maxAds).map(ranking -> ranking.page(query)))
                .thenCompose(page -> page.isPresent()
                        ? CompletableFuture.completedFuture(page.get())
                        : CompletableFuture.completedFuture(query)
                                .thenComposeAsync(_ -> largePage(caller, query), loop));
    }

    private CompletableFuture<TopAds> largePage(String caller, TopAdsQuery query) {
        Optional<Ranking> found = keptFor(query);
        if (found.isPresent()) {
            kept.remove(found.get());
            kept.addFirst(found.get());
            return queries.query(caller, () -> found.get().page(query));
        }
        Job running = jobs.get(query);
        Job job = running == null ? start(caller, query) : running;
        job.askedMs = loop.elapsedMs();
        // The timer must not hold on to the ranking.
        CompletableFuture<Done> waited = job.ranking.handle((_, _) -> Done.DONE);
        loop.schedule(ANSWER_WITHIN_MS, () -> waited.complete(Done.DONE));
        return waited.thenCompose(_ -> job.ranking.isDone()
                ? job.ranking.thenCompose(ranking -> queries.query(caller, () -> ranking.page(query)))
                : CompletableFuture.completedFuture(query.unfinished()));
    }

    private Job start(String caller, TopAdsQuery query) {
        Job job = new Job();
        job.askedMs = loop.elapsedMs();
        jobs.put(query, job);
        loop.orStop(large.run(caller, () -> make(query, job))
                .handleAsync(
                        (ranking, failure) -> {
                            jobs.remove(query);
                            if (failure != null) {
                                return job.ranking.completeExceptionally(failure);
                            }
                            keep(ranking);
                            return job.ranking.complete(ranking);
                        },
                        loop));
        return job;
    }

    private CompletableFuture<Ranking> make(TopAdsQuery query, Job job) {
        List<Ranking> relatives = kept.stream()
                .filter(ranking -> ranking.isWhole()
                        && ranking.selection().advertiserId()
                                == query.selection().advertiserId())
                .toList();
        BooleanSupplier wanted = () -> loop.elapsedMs() - job.askedMs < UNWANTED_AFTER_MS;
        return runSet.lease().withView(view -> rankChecked(new Ranker(loop, view, query, maxAds, wanted), relatives));
    }

    /** Later rankings start from this one, so a wrong sum would live for as long as anyone watches. */
    private CompletableFuture<Ranking> rankChecked(Ranker ranker, List<Ranking> relatives) {
        return ranker.rank(relatives)
                .thenCompose(ranking -> loop.query(() -> ranking.addsUp(ranker.view()))
                        .thenComposeAsync(
                                addsUp -> {
                                    if (addsUp) {
                                        return CompletableFuture.completedFuture(ranking);
                                    }
                                    mends.mended(
                                            Derived.RANKING,
                                            "a ranking through publish "
                                                    + ranking.selection().throughPublish()
                                                    + " didn't add up, and is made again");
                                    kept.removeAll(relatives);
                                    return ranker.rank(List.of());
                                },
                                loop));
    }

    private Optional<Ranking> keptFor(TopAdsQuery query) {
        return kept.stream().filter(ranking -> ranking.answers(query)).findFirst();
    }

    private void keep(Ranking ranking) {
        Selection selection = ranking.selection();
        // What the new ranking follows on from is seldom wanted again, and must not displace other ranges.
        kept.sort(Comparator.comparing(other -> other.selection().throughPublish() <= selection.throughPublish()
                && other.selection().through(selection.throughPublish()).equals(selection)));
        kept.addFirst(ranking);
        while (kept.size() > MAX_KEPT
                || (kept.size() > 1 && kept.stream().mapToLong(Ranking::size).sum() > (long) KEPT_SIZES * maxAds)) {
            kept.removeLast();
        }
    }
}
