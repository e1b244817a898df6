package clickledger.cluster.host;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A toy replica: a list of numbers. Every ten become a file and a checkpoint, and every second file is named by a part. */
public final class NumberList implements Replica {
    static final int NUMBERS_PER_FILE = 10;

    private final ReplicaContext context;
    private final List<FileRef> files = new ArrayList<>();
    private final List<Long> recent = new ArrayList<>();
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
        this.context = context;
        if (checkpoint != null) {
            files.addAll(checkpoint.files());
        }
    }

    @Override
    public Object apply(long index, byte[] entry) {
        recent.add(ByteBuffer.wrap(entry).getLong());
        if (recent.size() == NUMBERS_PER_FILE) {
            try (CheckedFile.Writer writer = new CheckedFile.Writer(context.files(), "numbers-" + files.size())) {
                writer.write(Wire.pack(new Numbers(recent, false)));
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
            List<Long> all = new ArrayList<>();
            for (FileRef named : stored) {
                FileRef ref = CheckpointPart.expand(context.files(), List.of(named))
                        .toList()
                        .getLast();
                CheckedFile file = new CheckedFile(context.files(), ref);
                all.addAll(Wire.unpack(file.read(0, (int) file.length()), Numbers.class)
                        .all());
            }
            all.addAll(unstored);
            return new Numbers(all, diskLow);
        });
    }
}
