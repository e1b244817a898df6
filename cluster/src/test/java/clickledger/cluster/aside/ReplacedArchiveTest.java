package clickledger.cluster.aside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Request;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A record whose files were not kept can never be read, and its history would be listed as a loss for ever. */
class ReplacedArchiveTest {
    @Test
    void aSegmentThatTheNextCheckpointHasIsNotKept() throws IOException {
        ReplacedArchive archive = replace(List.of(segments("a1 v1", "a2 v2")), "a1", "v1");

        assertThat(recordsOf(archive)).containsExactly("a2 v2");
        assertThat(archive.files).containsExactly("a2", "v2");
    }

    @Test
    void oneThatItHasInPartIsKeptWhole() throws IOException {
        ReplacedArchive archive = replace(List.of(segments("a1 v1")), "a1");

        assertThat(recordsOf(archive)).containsExactly("a1 v1");
        assertThat(archive.files).containsExactly("a1", "v1");
    }

    @Test
    void bothHoldBesideADamagedDay() throws IOException {
        Function<FileStore, List<byte[]>> damaged = _ -> {
            throw new DamagedFileException("manifest", "a bit has flipped");
        };
        ReplacedArchive archive = replace(List.of(damaged, segments("a1 v1", "a2 v2")), "a1", "v1", "a2");

        assertThat(recordsOf(archive)).containsExactly("a2 v2");
        assertThat(archive.files).containsExactly("a2", "v2");
    }

    private static ReplacedArchive replace(List<Function<FileStore, List<byte[]>>> days, String... nextFiles)
            throws IOException {
        Checkpoint own = new Checkpoint(1, new byte[0], List.of());
        Checkpoint next = new Checkpoint(
                2,
                new byte[0],
                Stream.of(nextFiles).map(name -> new FileRef(name, 1, 0)).toList());
        FileStore store = new MemoryFileStore();
        return new ReplacedArchive(new Listed(days), () -> Optional.of(own), store, next, store);
    }

    /** A record is the names of its files. */
    private static Function<FileStore, List<byte[]>> segments(String... records) {
        return _ -> Stream.of(records).map(record -> record.getBytes(UTF_8)).toList();
    }

    private static List<String> recordsOf(ReplacedArchive archive) {
        return archive.records.stream().map(record -> new String(record, UTF_8)).toList();
    }

    private record Listed(List<Function<FileStore, List<byte[]>>> days) implements OrphanScanner {
        @Override
        public Optional<Span> decode(byte[] record) {
            return Optional.of(new Segment(List.of(new String(record, UTF_8).split(" "))));
        }

        @Override
        public List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next) {
            return days;
        }
    }

    private record Segment(List<String> files) implements OrphanScanner.Span {
        @Override
        public long rows() {
            return 1;
        }

        @Override
        public boolean isCommitted() {
            return true;
        }

        @Override
        public CompletableFuture<OrphanScanner.Presence> findIn(OrphanScanner.Leader leader) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Request<?>> requests(FileStore store, boolean committed) {
            throw new UnsupportedOperationException();
        }
    }
}
