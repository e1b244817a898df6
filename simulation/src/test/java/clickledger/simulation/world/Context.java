package clickledger.simulation.world;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The simulated world as one life of one replica sees it. */
final class Context implements ReplicaContext {
    private final World world;
    private final Scheduler scheduler;
    private final Group group;
    private final Member member;
    private final SimulatedLoop loop;
    private final FileStore files;
    private final Shards shards;
    private boolean saving;

    Context(World world, Group group, Member member, SimulatedLoop loop) {
        this.world = world;
        this.group = group;
        this.member = member;
        this.loop = loop;
        scheduler = world.scheduler();
        files = member.disk().openedBy(loop);
        shards = new Caller(world, member.node().id(), loop, loop::step);
    }

    @Override
    public ShardId shard() {
        return group.shard();
    }

    @Override
    public int node() {
        return member.node().id();
    }

    @Override
    public ClusterSpec spec() {
        return world.spec();
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public FileStore files() {
        return files;
    }

    @Override
    public Shards shards() {
        return shards;
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        loop.step("proposes");
        CompletableFuture<Object> result = member.propose(entry);
        loop.step("proposed");
        return result;
    }

    @Override
    public CompletableFuture<Done> readBarrier() {
        loop.step("asks for a read barrier");
        return member.readBarrier();
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint checkpoint) {
        scheduler.check(!saving, Invariant.CHECKPOINT_IS_WHOLE, () -> shard() + " saves two checkpoints at once");
        saving = true;
        return loop.background(() -> {
            loop.step("saves a checkpoint at " + checkpoint.index());
            member.disk().save(checkpoint);
            saving = false;
            loop.step("saved a checkpoint");
            return Done.DONE;
        });
    }

    @Override
    public CompletableFuture<Done> fetch(int node, FileRef file) {
        return loop.background(() -> {
            Member from = group.on(node);
            if (from == null
                    || !from.node().running()
                    || !world.network().connects(node(), node)
                    || world.network().loses()
                    || !from.disk().has(file)) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " didn't send " + file.name());
            }
            loop.step("fetches " + file.name());
            member.disk().copy(from.disk(), file);
            loop.step("fetched " + file.name());
            return Done.DONE;
        });
    }

    /** A node that came back empty is out of the configuration until it has caught up. */
    @Override
    public List<Integer> voters() {
        return group.members().stream()
                .filter(voter -> voter.sound() || !voter.node().up())
                .map(voter -> voter.node().id())
                .toList();
    }

    @Override
    public OptionalLong trustedNowMs() {
        return world.trustedNowMs(group, member.node());
    }

    @Override
    public long clockLagMs() {
        return 0;
    }

    @Override
    public void offered(AttemptRows attempts) {}

    @Override
    public boolean diskLow() {
        return member.node().diskLow();
    }
}
