package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/**
 * Asks a replica to decode its copy of a segment's files, and to match them with its own log. It answers with the line
 * for the manifest, which has the digest, or fails with {@code INVALID} if they differ.
 */
@Format("archive.check-segment")
public record CheckSegment(ArchivedSegment segment) implements Request<ArchivedSegment> {}
