package clickledger.cli.files;

import clickledger.client.Click;
import clickledger.core.io.Sha256;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** The valid rows that the preview of a backfill has passed. It stores none, so the cluster sees a repeat only within one request. */
final class PreviewedRows {
    private final MessageDigest digest = Sha256.newDigest();

    /** The event times, by a hash of the id. Its further times have the keys that follow. */
    private final Long2LongMap timesMs = new Long2LongOpenHashMap();

    /** Notes the row, and tells whether it repeats one above. */
    boolean repeatedBy(Click click) {
        long timeMs = click.eventTime().toEpochMilli();
        long key = ByteBuffer.wrap(digest.digest(click.clickId().getBytes(StandardCharsets.UTF_8)))
                .getLong();
        boolean repeats = false;
        for (; timesMs.containsKey(key); key++) {
            if (timesMs.get(key) == timeMs) {
                return true;
            }
            repeats |= ClickRules.areNear(timesMs.get(key), timeMs);
        }
        timesMs.put(key, timeMs);
        return repeats;
    }
}
