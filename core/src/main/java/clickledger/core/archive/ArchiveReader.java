package clickledger.core.archive;

import clickledger.core.io.FileRef;
import clickledger.core.model.Attempt;
import clickledger.core.model.Verdict;
import java.util.List;

/**
 * Fetches single rows from this replica's archive files, reading only the pages that hold them. Safe for any thread;
 * it blocks, so keep it off the loop. Rows are numbered from 0 within their file, in log order. Asking for them in
 * rising order reads each page once. Damage is a {@link clickledger.core.io.DamagedFileException}.
 */
public interface ArchiveReader {
    /** An attempt or a verdict, with its place in the log. */
    record Row<T>(long position, long stampMs, T value) {}

    List<Row<Attempt>> attempts(FileRef file, int[] rows);

    List<Row<Verdict>> verdicts(FileRef file, int[] rows);
}
