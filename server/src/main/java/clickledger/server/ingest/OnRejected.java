package clickledger.server.ingest;

import clickledger.server.http.Call;
import clickledger.server.http.Json;
import clickledger.server.http.Reply;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What a rejected item does to its request and its answer. */
enum OnRejected {
    FAIL,
    /** For a log shipper, which heeds only the status, and may send a batch again for ever if that is no success. */
    CONTINUE;

    /** Fluent Bit takes an answer of over 4,096 bytes for a failure, and that includes a proxy's headers. */
    private static final int ABRIDGED_RESULTS_BYTES = 1500;

    Reply replyWith(WriteAnswer answer, Call call) {
        if (this == CONTINUE && answer.retry() == 0) {
            return Reply.of(200, Json.CONTENT_TYPE, Json.write(abridged(answer)));
        }
        return !answer.results().isEmpty() && PackedClicks.isNamedBy(call.header(HttpHeaderNames.CONTENT_TYPE))
                ? Reply.json(answer.httpStatus(), GroupedAnswer.of(answer))
                : Reply.of(answer.httpStatus(), Json.CONTENT_TYPE, answer.toJson());
    }

    /** With all the counts, but only the first few results. Duplicates are the first to be left out. */
    private static WriteAnswer abridged(WriteAnswer whole) {
        List<ItemResult> byInterest = new ArrayList<>(whole.results());
        byInterest.sort(Comparator.comparing(result -> result.status() == WriteAnswer.Status.DUPLICATE));
        List<ItemResult> listed = new ArrayList<>();
        int bytes = 0;
        for (ItemResult result : byInterest) {
            bytes += Json.write(result).length;
            if (bytes > ABRIDGED_RESULTS_BYTES) {
                break;
            }
            listed.add(result);
        }
        listed.sort(Comparator.comparingInt(ItemResult::index));
        return new WriteAnswer(
                whole.accepted(), whole.duplicate(), whole.pending(), whole.rejected(), whole.retry(), listed);
    }
}
