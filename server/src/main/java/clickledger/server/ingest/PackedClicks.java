package clickledger.server.ingest;

import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickRow;
import clickledger.blocks.MalformedBodyException;
import clickledger.blocks.PackedBody;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import clickledger.server.http.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Clicks that their sender has packed. Every row is unpacked and checked. If all are sound and for one shard, their blocks go on as they are.
 * Otherwise they go the way of those that came as JSON, and a row that is not plainly sound is read from its JSON, and so gets that JSON's answer.
 */
final class PackedClicks implements ItemBody {
    /** As for JSON itself. */
    private static final int MAX_JSON_BYTES = 16 << 20;

    private final Bytes bytes;
    private final PackedBody body;
    private final ClickReader reader;

    PackedClicks(Bytes bytes, ClickReader reader) {
        this.bytes = bytes;
        this.reader = reader;
        try {
            body = new PackedBody(bytes.array(), bytes.length(), reader.maxItems());
        } catch (MalformedBodyException e) {
            throw refusal(e);
        }
        if (body.items() > reader.maxItems()) {
            throw ParsedBatch.tooManyItems(reader.maxItems());
        }
        if (body.jsonBytes() > MAX_JSON_BYTES) {
            throw Problem.tooLarge(
                    "as JSON the body would have about " + body.jsonBytes() + " bytes; the limit is " + MAX_JSON_BYTES);
        }
    }

    static boolean isNamedBy(@Nullable String contentType) {
        return PackedBody.MEDIA_TYPE.equals(BodyFormat.mediaTypeOf(contentType));
    }

    @Override
    public int jsonBytes() {
        return (int) body.jsonBytes();
    }

    @Override
    public void readInto(ParsedBatch<?> batch) {
        try {
            if (body.mayKeepBlocks() && body.items() <= ParsedBatch.MAX_ITEMS && keepBlocks(batch)) {
                return;
            }
            body.read(new PackedBody.Items() {
                @Override
                public boolean click(ClickRow row, long digest) {
                    if (reader.takeIfSound(row, digest)) {
                        batch.add(null);
                    } else {
                        ByteWriter json = new ByteWriter(2 * ClickRow.OTHER_JSON_BYTES);
                        row.writeJson(json);
                        BatchParser.parseOne(new Bytes(json.array(), json.size()), 0, batch);
                    }
                    return true;
                }

                @Override
                public void json(int start, int end) {
                    BatchParser.parseOne(new Bytes(bytes.array(), end), start, batch);
                }
            });
        } catch (MalformedBodyException e) {
            throw refusal(e);
        }
    }

    @SuppressWarnings("unchecked") // It is the batch of this body's reader.
    private boolean keepBlocks(ParsedBatch<?> batch) {
        OneShard rows = new OneShard(batch.map());
        if (!body.read(rows)) {
            return false;
        }
        EntryDigest digest = new EntryDigest(rows.sum, rows.indexedSum);
        ((ParsedBatch<ClickPart>) batch)
                .addWhole(rows.shard, new ClickPart(new StoreAttempts(body.blocks(), body.items(), digest)));
        return true;
    }

    /** Takes sound clicks for as long as they are one shard's. */
    private final class OneShard implements PackedBody.Items {
        private final ShardMap map;
        private int shard;
        private int index;
        private long sum;
        private long indexedSum;

        OneShard(ShardMap map) {
            this.map = map;
        }

        @Override
        public boolean click(ClickRow row, long digest) {
            if (!reader.takeIfSound(row, digest)) {
                return false;
            }
            int its = map.clickShardOfKey(reader.key()).index();
            shard = index == 0 ? its : shard;
            sum += digest;
            indexedSum += index++ * digest;
            return its == shard;
        }

        @Override
        public void json(int start, int end) {
            throw new IllegalStateException("a body with JSON can't be kept");
        }
    }

    private static Problem refusal(MalformedBodyException fault) {
        String detail = "nothing of the packed body was stored, since " + fault.getMessage();
        return fault.mayBeNewer() ? Problem.unsupported(detail) : Problem.invalid(detail);
    }
}
