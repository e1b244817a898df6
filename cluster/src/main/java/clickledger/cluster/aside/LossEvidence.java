package clickledger.cluster.aside;

import clickledger.cluster.aside.SetAside.Evidence;
import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.net.Directory;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this node and the others know that makes a log's last write more than a failover's. It runs on the node's loop. */
final class LossEvidence {
    private static final Logger LOG = LoggerFactory.getLogger(LossEvidence.class);
    private static final String WORD_FILE = "last-word";
    private static final long ASK_EVERY_MS = 5000;

    /** A node drops the histories of its shards one by one, each once it has caught up or copied a checkpoint. */
    private static final long SAME_LOSS_MS = 3_600_000;

    private record Word(long atMs) {}

    private final Machine machine;
    private final Shards shards;
    private final Directory directory;
    private final LongSupplier lostAtMs;
    private long wordAtMs;
    private Evidence heard = new Evidence(0, 0);
    private long nextAskMs = Long.MIN_VALUE;

    /** It waits for the disk. */
    LossEvidence(Machine machine, Shards shards, Directory directory, LongSupplier lostAtMs) throws IOException {
        this.machine = machine;
        this.shards = shards;
        this.directory = directory;
        this.lostAtMs = lostAtMs;
        wordAtMs = SmallFile.readUnlessDamaged(machine.data(), WORD_FILE, DropFolders.FORMAT, Word.class)
                .map(Word::atMs)
                .orElse(0L);
    }

    Evidence own() {
        return new Evidence(lostAtMs.getAsLong(), wordAtMs);
    }

    void noteWord() {
        Word word = new Word(machine.wallClock().millis());
        wordAtMs = word.atMs();
        Futures.whenDone(
                machine.loop().blocking(() -> {
                    SmallFile.write(machine.data(), WORD_FILE, DropFolders.FORMAT, word);
                    return Done.DONE;
                }),
                (_, failure) -> {
                    if (failure != null) {
                        LOG.warn("cannot note the operator's word: {}", failure.toString());
                    }
                });
    }

    /** A term is the time of its election, so a word that came later may have elected a leader without its entries. */
    boolean mayHaveLost(long term, long droppedAtMs) {
        Evidence known = latest(heard, own());
        return known.lostAtMs() > droppedAtMs - SAME_LOSS_MS || known.wordAtMs() > term;
    }

    /** Unless it has just done so. */
    void askOthers() {
        if (machine.loop().elapsedMs() < nextAskMs) {
            return;
        }
        nextAskMs = machine.loop().elapsedMs() + ASK_EVERY_MS;
        for (Member node : directory.members()) {
            Futures.mayBeRefused(shards.callNode(node.id(), new SetAside.ReadEvidence(), ASK_EVERY_MS)
                    .thenAcceptAsync(told -> heard = latest(heard, told), machine.loop()));
        }
    }

    private static Evidence latest(Evidence one, Evidence other) {
        return new Evidence(Math.max(one.lostAtMs(), other.lostAtMs()), Math.max(one.wordAtMs(), other.wordAtMs()));
    }
}
