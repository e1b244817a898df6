package clickledger.cli.files;

import clickledger.client.Outcome;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The newest change that a preview has passed for each campaign or ad, as hashes. A preview stores none, so the cluster compares two
 * only within one request.
 */
final class PreviewedChanges {
    private static final long ZONE_BITS = 0xffff_ffffL;

    private final Long2LongMap versions = new Long2LongOpenHashMap();
    private final Long2LongMap contents = new Long2LongOpenHashMap();

    /** What a change that the cluster took for new would be answered after the rows above it. An ad has an empty zone. */
    Outcome afterRowsAbove(Outcome answered, long advertiserId, long id, long version, String zone, long... values) {
        if (answered.status() != Outcome.Status.ACCEPTED) {
            return answered;
        }
        long key = hash(advertiserId, id);
        long content = (hash(values) & ~ZONE_BITS) | (zone.hashCode() & ZONE_BITS);
        long versionAbove = versions.getOrDefault(key, -1);
        long differences = contents.getOrDefault(key, content) ^ content;
        if (version < versionAbove || (version == versionAbove && differences == 0)) {
            return new Outcome(Outcome.Status.DUPLICATE, null, null);
        }
        if (version == versionAbove) {
            return conflict(
                    "a row above has version " + version + " with other content; a change needs a higher version");
        }
        if ((differences & ZONE_BITS) != 0) {
            return conflict("a row above gives the campaign another zone, which can't change");
        }
        versions.put(key, version);
        contents.put(key, content);
        return answered;
    }

    private static Outcome conflict(String detail) {
        return new Outcome(Outcome.Status.REJECTED, "conflict", detail);
    }

    private static long hash(long... values) {
        long hash = values.length;
        for (long value : values) {
            hash = HashCommon.murmurHash3(HashCommon.murmurHash3(hash) + value);
        }
        return hash;
    }
}
