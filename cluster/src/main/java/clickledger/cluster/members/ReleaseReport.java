package clickledger.cluster.members;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.Objects;

/**
 * What a node runs.
 *
 * @param newestFormat the newest format version that its release speaks
 * @param clusterFormat the version that the cluster writes, as far as the node has heard
 */
@Format("roster.release")
public record ReleaseReport(String release, int newestFormat, int clusterFormat) {
    /** From the jar's manifest. */
    public static final String THIS_RELEASE =
            Objects.requireNonNullElse(ReleaseReport.class.getPackage().getImplementationVersion(), "unreleased");

    /** Asks a node. */
    @Format("roster.read-release")
    public record Read() implements Request<ReleaseReport> {}

    /** Whether the node has been upgraded, and the cluster has yet to follow. */
    boolean isAhead() {
        return newestFormat > clusterFormat;
    }
}
