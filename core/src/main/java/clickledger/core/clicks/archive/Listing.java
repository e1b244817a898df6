package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import java.util.List;

/** The log entry that adds consecutive segments to the manifest. A majority of the voters holds their files, and one has checked them. */
@Format("click.log.listing")
public record Listing(List<ArchivedSegment> segments) {}
