package clickledger.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.ShardId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * A replica makes a listed file again only if it writes that release's very bytes. The hashes are of formats 1 and 2,
 * as parquet-java's encoders wrote them.
 */
class ReleasedBytesTest {
    @ParameterizedTest
    @CsvFileSource(resources = "released-hashes.csv")
    void aListedFileIsMadeAgain(long seed, int attempts, String attemptsHash, String verdictsHash) {
        SampleSegment rows = ChangingRows.of(seed, attempts);
        ArchivedSegment listed = new ArchivedSegment(7, 0, 0, 0, listedAs(attemptsHash), listedAs(verdictsHash));

        ArchivedSegment made = new ParquetArchive().write(new MemoryFileStore(), ShardId.click(3), rows, listed);

        assertThat(made.files()).map(ArchiveFile::sha256).containsExactly(attemptsHash, verdictsHash);
    }

    static ArchiveFile listedAs(String hash) {
        return new ArchiveFile(new FileRef(hash, 0, 0), hash, 0, 0, 0);
    }
}
