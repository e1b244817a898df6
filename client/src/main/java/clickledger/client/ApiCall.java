package clickledger.client;

import clickledger.client.http.ApiRequest;
import clickledger.client.http.Nodes;
import clickledger.client.http.Response;
import clickledger.client.http.UnreachableException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request other than a batch, tried on one node after another for as long as that is safe and may help. */
final class ApiCall {
    private final Nodes nodes;
    private final ApiRequest request;
    private final Backoff backoff;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private int unreachable;

    private ApiCall(Nodes nodes, ApiRequest request) {
        this.nodes = nodes;
        this.request = request;
        this.backoff = new Backoff(request.timeout());
    }

    static CompletableFuture<Response> start(Nodes nodes, ApiRequest request) {
        ApiCall call = new ApiCall(nodes, request);
        call.send();
        return call.result;
    }

    private void send() {
        nodes.send(request).whenComplete((response, failure) -> {
            if (!backoff.expired() && worthRepeating(response, failure)) {
                nodes.schedule(this::send, backoff.nextPauseMs(response));
            } else if (response != null) {
                result.complete(response);
            } else {
                result.completeExceptionally(new ApiException(0, String.valueOf(failure.getMessage())));
            }
        });
    }

    private boolean worthRepeating(@Nullable Response response, @Nullable Throwable failure) {
        // Somebody who typed a wrong address should hear so at once.
        if (failure instanceof UnreachableException) {
            return ++unreachable < 2 * nodes.size();
        }
        unreachable = 0;
        if (response == null) {
            return request.repeatable();
        }
        return response.status() == 429 || (response.status() == 503 && request.repeatable());
    }
}
