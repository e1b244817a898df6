package clickledger.core.explain;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.explain.ChangeReads.Causes;
import clickledger.core.explain.ChangeReads.ClickChanges;
import clickledger.core.explain.ChangeReads.ReadCauses;
import clickledger.core.explain.ChangeReads.ReadChanges;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers {@link ChangeReads}, each from one moment of the shard and off the loop. */
public record Explainer(ReplicaContext context, ShardState shard, IdIndex ids, Stories stories) {
    public CompletableFuture<Causes> causes(ReadCauses request) {
        return context.readBarrier().thenCompose(_ -> {
            if (request.range().fromMs() < shard.stampMs() - IdIndex.HISTORY_MS) {
                String period = BillingCalendar.name(request.entry().billingPeriod());
                throw new Refusal(
                        Refusal.Code.NOT_FOUND,
                        "the causes of entry " + request.entry().entryId(context.spec())
                                + " are over 62 days old; get them with `clickledger export --period " + period
                                + " --out FOLDER`, which finance may run, and the query in docs/explain.md");
            }
            ChangeFinder finder = finder();
            return context.loop().query(() -> finder.step(request));
        });
    }

    public CompletableFuture<ClickChanges> changes(ReadChanges request) {
        return stories.read(new ReadStory(request.clickId(), request.eventTimeMs()))
                .thenComposeAsync(
                        story -> {
                            ClickStory.Click told = story.click();
                            if (told == null) {
                                throw new Refusal(
                                        Refusal.Code.NOT_FOUND,
                                        request.eventTimeMs() == null
                                                ? "no click of the last 24 h 5 min has this click_id; an older one needs its event_time"
                                                : "no click with this click_id was counted near that event_time");
                            }
                            ChangeFinder finder = finder();
                            ClickKey key = new ClickKey(
                                    request.clickId(), told.attempt().eventTimeMs());
                            return context.loop().query(() -> {
                                List<Change> changes = finder.ofClick(key);
                                long position = changes.getFirst().position();
                                return new ClickChanges(
                                        changes, finder.history().wasRestored(key.clickId(), position));
                            });
                        },
                        context.loop());
    }

    private ChangeFinder finder() {
        IdHistory history = ids.history();
        return new ChangeFinder(
                context.spec().calendar(),
                history,
                shard.verdictStories(),
                new UntoldClicks(history, shard.voidPositions()),
                shard.turnsFrom());
    }
}
