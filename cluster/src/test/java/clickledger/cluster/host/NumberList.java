package clickledger.cluster.host;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A toy replica: a list of numbers. Every ten become a file and a checkpoint, and every second file is named by a part. */
public final class NumberList implements Replica {
    static final int NUMBERS_PER_FILE = 10;

    private final ReplicaContext context;
    private final boolean ownBytes;
    private final String suffix;
    private final List<FileRef> files = new ArrayList<>();
    private final List<Long> recent = new ArrayList<>();

    /** The file that each part names. Decoding them for each read would take a tenth of a simulation's time. */
    private final Map<FileRef, FileRef> named = new ConcurrentHashMap<>();

    private CompletableFuture<Done> saving = CompletableFuture.completedFuture(Done.DONE);

    /** Padding makes the log roll and be trimmed. */
    @Format("test.number-list.add")
    public record Add(long number, int paddingBytes) implements Request<Done> {}

    @Format("test.number-list.read")
    public record Read(boolean linearizable) implements Request<Numbers> {}

    @Format("test.number-list.numbers")
    public record Numbers(List<Long> all, boolean diskLow) {}

    @Format("test.number-list.crash")
    public record Crash() implements Request<Done> {}

    public NumberList(ReplicaContext context, Checkpoint checkpoint) {
        this(context, checkpoint, false);
    }

    /** @param ownBytes whether nodes write different bytes under one name, as replicas that merge their files at different times do */
    public NumberList(ReplicaContext context, Checkpoint checkpoint, boolean ownBytes) {
        this(context, checkpoint, ownBytes, "");
    }

    /** @param suffix ends the names of its files of numbers */
    public NumberList(ReplicaContext context, Checkpoint checkpoint, boolean ownBytes, String suffix) {
        this.suffix = suffix;
        this.context = context;
        this.ownBytes = ownBytes;
        if (checkpoint != null) {
            files.addAll(checkpoint.files());
        }
    }

    @Override
    public Object apply(long index, byte[] entry) {
        recent.add(ByteBuffer.wrap(entry).getLong());
        if (recent.size() == NUMBERS_PER_FILE) {
            try (CheckedFile.Writer writer =
                    new CheckedFile.Writer(context.files(), "numbers-" + files.size() + suffix)) {
                ByteBuffer bytes = ByteBuffer.allocate(NUMBERS_PER_FILE * Long.BYTES + 1);
                recent.forEach(bytes::putLong);
                writer.write(
                        bytes.put((byte) (ownBytes ? context.node() % 2 : 0)).array());
                FileRef file = writer.finish();
                String part = "part-" + files.size() + CheckpointPart.SUFFIX;
                files.add(
                        files.size() % 2 == 0
                                ? file
                                : CheckpointPart.write(context.files(), part, new byte[0], List.of(file)));
            }
            recent.clear();
            Checkpoint checkpoint = new Checkpoint(index, new byte[0], List.copyOf(files));
            saving = saving.thenCompose(_ -> context.save(checkpoint));
        }
        return Done.DONE;
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Add add ->
                context.propose(ByteBuffer.allocate(Long.BYTES + add.paddingBytes())
                        .putLong(add.number())
                        .array());
            case Read read -> read.linearizable() ? context.readBarrier().thenCompose(_ -> read()) : read();
            case Crash _ -> throw new IllegalStateException("asked to crash");
            default -> throw new Refusal(Refusal.Code.INVALID, "a list has no such thing");
        };
    }

    @Override
    public void leadershipChanged(boolean leading) {}

    @Override
    public void close() {}

    private CompletableFuture<Numbers> read() {
        List<FileRef> stored = List.copyOf(files);
        List<Long> unstored = List.copyOf(recent);
        boolean diskLow = context.diskLow();
        return context.loop().query(() -> {
            List<Long> all = load(stored);
            all.addAll(unstored);
            return new Numbers(all, diskLow);
        });
    }

    /** Reads and checks every byte of these files of a checkpoint. */
    public List<Long> load(List<FileRef> stored) {
        List<Long> all = new ArrayList<>();
        for (FileRef file : stored) {
            ByteBuffer bytes = readWhole(file);
            if (CheckpointPart.isPart(file)) {
                bytes = readWhole(named.computeIfAbsent(
                        file, _ -> CheckpointPart.namedBy(context.files(), file).getFirst()));
            }
            for (int i = 0; i < NUMBERS_PER_FILE; i++) {
                all.add(bytes.getLong());
            }
        }
        return all;
    }

    private ByteBuffer readWhole(FileRef ref) {
        CheckedFile file = new CheckedFile(context.files(), ref);
        return ByteBuffer.wrap(file.read(0, (int) file.length()));
    }
}
