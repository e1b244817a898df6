package clickledger.core.clicks.growth;

import clickledger.core.io.FileRef;
import java.util.List;

/** A child's first checkpoint, which its parent makes at the fence and names in all its own until the release. */
public record Seed(byte[] state, List<FileRef> files) {}
