package clickledger.cluster.identity;

import clickledger.cluster.log.LogLayout;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.PhysicalLog;
import clickledger.cluster.machine.Machine;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/** A running log, and what the other nodes have said of it. All but {@link #mark} runs on the loop. */
final class OpenLog implements PhysicalLog.MarkStore {
    final PhysicalLog log;

    private final ShardLogs stored;
    private final Vouching vouching;
    private final MemberId self;
    private final long run;

    /** The mark that each node returned last. */
    private final Map<Integer, Mark> heard = new HashMap<>();

    /** Those that are to hear of this run at once. */
    private final Set<Integer> untold = new HashSet<>();

    private LongConsumer onMissed = _ -> {};
    private boolean closed;

    OpenLog(ShardLogs stored, ShardLogs.Opened opened, Vouching vouching, Machine machine, LogLayout layout) {
        this.stored = stored;
        this.vouching = vouching;
        self = opened.log().self();
        run = opened.run();
        log = new PhysicalLog(opened.log(), opened.proven(), run, machine.loop(), this, layout);
    }

    @Override
    public void mark(Mark mark, boolean proven) throws IOException {
        stored.mark(self, mark);
        if (proven) {
            stored.bootMarks().write(stored.shard(), self, mark);
        }
    }

    @Override
    public List<Long> undeletedIncarnations() {
        return stored.undeletedIncarnations();
    }

    @Override
    public boolean mayHaveRunElsewhere() {
        return !stored.bootMarks().hasBegun(stored.shard(), self);
    }

    /** A log that some node has contradicted has failed, and no longer asks. */
    @Override
    public boolean isVouchedForBy(int node) {
        if (node == self.node() || heard.containsKey(node)) {
            return true;
        }
        vouching.askSoon(node);
        return false;
    }

    @Override
    public boolean isRunKnownTo(int node) {
        if (heard.getOrDefault(node, Mark.NONE).run() == run) {
            return true;
        }
        if (log.mark().run() == run) {
            untold.add(node);
            vouching.askSoon(node);
        }
        return false;
    }

    @Override
    public void heard(MemberId member, Mark mark) {
        vouching.advance(stored.shard(), member, mark);
    }

    @Override
    public void missed(long incarnation) {
        onMissed.accept(incarnation);
    }

    @Override
    public void disown() {
        stored.disown(self);
    }

    @Override
    public void closed() {
        closed = true;
        vouching.remove(this);
    }

    void onMissed(LongConsumer listener) {
        onMissed = listener;
    }

    ShardId shard() {
        return stored.shard();
    }

    boolean isClosed() {
        return closed;
    }

    boolean isVoter() {
        return log.voters().contains(self);
    }

    boolean awaitsAnswerOf(int node) {
        return !heard.containsKey(node) || untold.contains(node);
    }

    boolean hasFellow(int node) {
        return log.voters().all().stream().anyMatch(voter -> voter.node() == node);
    }

    Vouching.Progress progressFor(int node) {
        return new Vouching.Progress(
                stored.shard(), self.incarnation(), log.runs().since(heard.getOrDefault(node, Mark.NONE)), run);
    }

    void heard(int node, Mark held) {
        heard.put(node, held);
        untold.remove(node);
        if (!log.runs().covers(held)) {
            stored.noteObjection(self, node, held);
            log.fail(new IOException("node " + node + " has seen the log of " + self + " go further than this disk"));
        }
    }
}
