package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/** Asks a replica to copy a segment's files from their writer. They are on its disk when it answers. */
@Format("archive.copy-segment")
public record CopySegment(ArchivedSegment segment, int fromNode) implements Request<Done> {}
