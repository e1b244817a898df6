package clickledger.server.ingest;

import clickledger.server.http.Bytes;
import org.jspecify.annotations.Nullable;

/** A request's body, whose items have yet to be read. */
interface ItemBody {
    /** About the size of the items as JSON. Reading them takes memory in proportion to it. */
    int jsonBytes();

    /** Throws a {@link clickledger.server.http.Problem} if the request is refused whole. */
    void readInto(ParsedBatch<?> batch);

    static ItemBody ofJson(Bytes body, @Nullable String contentType) {
        BodyFormat format = BodyFormat.of(contentType);
        return new ItemBody() {
            @Override
            public int jsonBytes() {
                return body.length();
            }

            @Override
            public void readInto(ParsedBatch<?> batch) {
                BatchParser.parse(BodyFormat.toUtf8(body, contentType), format, batch);
            }
        };
    }
}
