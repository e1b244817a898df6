package clickledger.cluster.files;

import clickledger.core.io.Format;
import java.util.List;

/**
 * What the scrubbing of a replica or a backup must not forget at a restart, since a whole pass may take months.
 *
 * @param listed the file of the checkpoint at which the whole pass stands. The pass goes in the order of their names
 * @param checkedFiles how many of the files that it names have been checked, if it is a part
 * @param unrepaired damaged files that no replica could give
 */
@Format("files.scrub-progress")
public record ScrubProgress(String listed, int checkedFiles, List<NamedFile> unrepaired) {
    public static final ScrubProgress NONE = new ScrubProgress("", 0, List.of());
}
