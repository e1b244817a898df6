package clickledger.core.clicks;

import clickledger.core.clicks.archive.Majority;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.growth.Seed;
import clickledger.core.clicks.growth.SeedFile;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.model.Birth;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica of a child that has no checkpoint yet. It owns nothing, stamps nothing and delivers nothing, and only copies its parent's
 * files and builds its fingerprints. From the entry that opens the shard on, it passes everything to a {@link ClickShard}.
 */
final class UnbornShard implements Replica {
    private static final long COPY_TIMEOUT_MS = 4000;
    private static final long PAUSE_MS = 500;
    private static final long SLOW_OPENING_MS = 2000;
    private static final long WRITE_PATIENCE_MS = 500;
    private static final int MAX_WAITING_WRITES = 256;

    /** A node that has the file may only be restarting, and a rebuild can take long. */
    private static final int TRIES_BEFORE_REBUILDING = 40;

    private final ReplicaContext context;
    private final ClickShard.Builder parts;
    private final IdIndex.Warming ids;
    private final ArrayDeque<CompletableFuture<Replica>> waiting = new ArrayDeque<>();
    private CompletableFuture<Done> copy = CompletableFuture.completedFuture(Done.DONE);
    private HandOver.@Nullable Inherit copied;
    private volatile List<Birth> births = List.of();
    private volatile @Nullable Replica born;
    private volatile boolean isSlowToOpen;
    private boolean leading;
    private boolean hasRehearsed;

    UnbornShard(ReplicaContext context, ClickShard.Builder parts) {
        this.context = context;
        this.parts = parts;
        ids = parts.ids().warm(context.spec(), context.files());
    }

    @Override
    public Object apply(long index, byte[] entry) {
        if (born != null) {
            return born.apply(index, entry);
        }
        HandOver.Open open = Wire.decode(entry, HandOver.Open.class);
        births = SavedShard.decode(open.seed().state()).births();
        context.loop().whenDone(copy, (_, _) -> obtain(index, open, 1));
        context.loop().schedule(SLOW_OPENING_MS, () -> isSlowToOpen = true);
        return Done.DONE;
    }

    @Override
    public boolean isCongested() {
        return born == null ? hasOpened() : born.isCongested();
    }

    @Override
    public boolean awaitsFiles() {
        return born == null ? hasOpened() : born.awaitsFiles();
    }

    @Override
    public boolean isSlowToOpen() {
        return born == null && isSlowToOpen;
    }

    @Override
    public List<String> overdueFiles() {
        return born == null ? List.of() : born.overdueFiles();
    }

    @Override
    public boolean canLead() {
        return born == null || born.canLead();
    }

    @Override
    public void leadershipChanged(boolean nowLeading) {
        leading = nowLeading;
        if (born != null) {
            born.leadershipChanged(leading);
        }
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        if (born != null) {
            return born.handle(request);
        }
        return switch (request) {
            case HandOver.ReadBirths _ -> CompletableFuture.completedFuture(new HandOver.Births(births));
            case HandOver.Open _ when hasOpened() -> CompletableFuture.completedFuture(Done.DONE);
            case HandOver.Open open -> open(open);
            case HandOver.Warm warm when !hasOpened() -> warm(new HandOver.Inherit(warm.parent(), warm.seed(), false));
            case HandOver.Inherit inherit when !hasOpened() -> copy(inherit);
            case StoreAttempts write when leading && waiting.size() < MAX_WAITING_WRITES -> onceBorn(write);
            case HandOver.Disinherit _ when !hasOpened() && copy.isDone() -> disinherit();
            default -> CompletableFuture.failedFuture(notYet());
        };
    }

    @Override
    public void close() {
        ids.close();
        if (born != null) {
            born.close();
        }
    }

    /** A refused write would come again only after a pause, which grows with each try. */
    private CompletableFuture<?> onceBorn(StoreAttempts write) {
        CompletableFuture<Replica> opened = new CompletableFuture<>();
        waiting.add(opened);
        context.loop().schedule(WRITE_PATIENCE_MS, () -> {
            if (opened.completeExceptionally(notYet())) {
                waiting.removeIf(CompletableFuture::isDone);
            }
        });
        return opened.thenCompose(shard -> shard.handle(write));
    }

    private Refusal notYet() {
        return new Refusal(Refusal.Code.UNAVAILABLE, context.shard() + " is taking over its click ids");
    }

    private boolean hasOpened() {
        return !births.isEmpty();
    }

    private CompletableFuture<Done> warm(HandOver.Inherit inherit) {
        List<Integer> voters = context.voters();
        return Futures.each(voters, node -> warm(node, inherit)).thenApply(_ -> {
            if (!context.voters().equals(voters)) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "the replicas of " + context.shard() + " are moving");
            }
            return Done.DONE;
        });
    }

    private CompletableFuture<Done> warm(int node, HandOver.Inherit inherit) {
        return ask(node, inherit).exceptionally(failure -> {
            // The caller's router would repeat a request that is UNAVAILABLE, and lose the reason.
            throw new Refusal(
                    Refusal.Code.OVERLOADED,
                    "node " + node + " is not ready: " + Refusal.of(failure).getMessage());
        });
    }

    /** The leader waits for its own copy too, since it is the one that will serve. */
    private CompletableFuture<Object> open(HandOver.Open open) {
        HandOver.Inherit inherit = new HandOver.Inherit(open.parent(), open.seed(), true, true);
        return Majority.of(context, node -> ask(node, inherit))
                .thenCombine(copy(inherit), (_, _) -> Seeds.standInFor(context.spec(), open.seed()))
                .thenCompose(logged -> context.log(new HandOver.Open(open.parent(), logged)));
    }

    private CompletableFuture<Done> ask(int node, HandOver.Inherit inherit) {
        return context.shards().callReplica(node, context.shard(), inherit, COPY_TIMEOUT_MS);
    }

    /** A copy that outlasts its request goes on, and a repeat joins it. */
    private CompletableFuture<Done> copy(HandOver.Inherit inherit) {
        if (copy.isDone()) {
            copied = inherit;
            copy = context.inherit(inherit.parent(), inherit.seed().files(), inherit.urgent())
                    .thenCompose(lost -> {
                        if (!lost.isEmpty()) {
                            throw new Refusal(
                                    Refusal.Code.NOT_FOUND,
                                    "no replica of " + inherit.parent() + " gives "
                                            + lost.getFirst().name());
                        }
                        return context.loop()
                                .search(() -> warmIds(inherit.seed()))
                                .thenCombine(storeSeed(inherit), (done, _) -> done);
                    })
                    .thenCompose(done ->
                            inherit.urgent() || hasRehearsed ? CompletableFuture.completedFuture(done) : rehearse());
            if (inherit.urgent()) {
                watchPace(copy);
            }
        }
        return isCopying(inherit)
                ? copy
                : CompletableFuture.failedFuture(new Refusal(
                        Refusal.Code.OVERLOADED,
                        "node " + context.node() + " is copying the files of " + inherit.parent()));
    }

    private boolean isCopying(HandOver.Inherit asked) {
        return copied != null
                && copied.urgent() == asked.urgent()
                && copied.seed().files().equals(asked.seed().files())
                && (!asked.storesSeed()
                        || (copied.storesSeed()
                                && Arrays.equals(
                                        copied.seed().state(), asked.seed().state())));
    }

    private CompletableFuture<?> storeSeed(HandOver.Inherit inherit) {
        return inherit.storesSeed()
                ? context.loop().blocking(() -> SeedFile.write(context.files(), inherit.seed()))
                : CompletableFuture.completedFuture(Done.DONE);
    }

    private void watchPace(CompletableFuture<Done> urgent) {
        context.loop().schedule(SLOW_OPENING_MS, () -> {
            if (!urgent.isDone()) {
                isSlowToOpen = true;
                context.loop().whenDone(urgent, (_, _) -> isSlowToOpen = hasOpened());
            }
        });
    }

    private CompletableFuture<Done> disinherit() {
        ids.close();
        copied = null;
        copy = context.disinherit();
        return copy;
    }

    private CompletableFuture<Done> rehearse() {
        hasRehearsed = true;
        return context.loop().search(() -> Rehearsal.run(context, parts)).thenApply(_ -> Done.DONE);
    }

    private Done warmIds(Seed seed) {
        ids.advanceTo(Objects.requireNonNull(SavedShard.decode(seed.state()).ids()));
        return Done.DONE;
    }

    /** A replica that lags may find that nobody has the seed's files any more. Another then has a later checkpoint, unless all have lost a file. */
    private void obtain(long index, HandOver.Open open, int tries) {
        Loop loop = context.loop();
        Optional<SeedFile> stored = SeedFile.behind(open.seed());
        List<FileRef> needed =
                stored.map(seed -> List.of(seed.file())).orElse(open.seed().files());
        loop.whenDone(context.inherit(open.parent(), needed, true), (lost, failure) -> {
            if (failure == null && lost.isEmpty()) {
                stored.ifPresentOrElse(
                        file -> loop.orStop(loop.blocking(() -> file.read(context.files()))
                                .thenAccept(seed -> obtain(index, new HandOver.Open(open.parent(), seed), 1))),
                        () -> begin(new Checkpoint(index, open.seed().state(), needed)));
            } else {
                Runnable next = failure == null
                                && tries >= TRIES_BEFORE_REBUILDING
                                && lost.stream().allMatch(ClickShard::canRebuild)
                        ? () -> rebuild(index, open, lost)
                        : () -> obtain(index, open, tries + 1);
                loop.whenDone(context.skipToCheckpoint(index), (_, _) -> loop.schedule(PAUSE_MS, next));
            }
        });
    }

    private void rebuild(long index, HandOver.Open open, List<FileRef> lost) {
        Loop loop = context.loop();
        ids.close();
        loop.orStop(loop.search(() -> parts.restore(context.spec(), context.files(), open.seed(), lost))
                .thenAccept(mended -> obtain(index, new HandOver.Open(open.parent(), mended), 1)));
    }

    /** The host hears of the checkpoint first, so that it keeps the files that a replay would need. */
    private void begin(Checkpoint first) {
        context.loop().orStop(context.save(first).thenRun(() -> {
            Replica opened = new ClickShard(context, parts, SavedShard.decode(first.state()), ids);
            born = opened;
            if (leading) {
                opened.leadershipChanged(true);
            }
            while (!waiting.isEmpty()) {
                waiting.remove().complete(opened);
            }
        }));
    }
}
