package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Asks a replica to write a rolled segment's files. They are on its disk when it answers. */
@Format("archive.write-segment")
public record WriteSegment(long number) implements Request<ArchivedSegment> {}
