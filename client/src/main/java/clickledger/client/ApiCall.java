package clickledger.client;

import clickledger.client.http.ApiRequest;
import clickledger.client.http.Nodes;
import clickledger.client.http.NotSentException;
import clickledger.client.http.Response;
import clickledger.client.http.UnreachableException;
import org.jspecify.annotations.Nullable;

/** One request other than a batch, tried on one node after another for as long as that is safe and may help. */
final class ApiCall extends Retried<Response> {
    private final ApiRequest request;
    private int unreachable;

    ApiCall(Nodes nodes, ApiRequest request) {
        super(nodes, request.timeout());
        this.request = request;
    }

    @Override
    ApiRequest nextRequest() {
        return request;
    }

    @Override
    boolean settle(@Nullable Response response, @Nullable Throwable failure, boolean lastTry) {
        if (!lastTry && worthRepeating(response, failure)) {
            return false;
        }
        if (response != null) {
            result.complete(response);
        } else if (failure != null) {
            result.completeExceptionally(new ApiException(0, String.valueOf(failure.getMessage())).initCause(failure));
        }
        return true;
    }

    @Override
    void giveUp(String why) {
        result.completeExceptionally(new ApiException(0, why));
    }

    private boolean worthRepeating(@Nullable Response response, @Nullable Throwable failure) {
        // Somebody who typed a wrong address should hear so at once.
        if (failure instanceof UnreachableException) {
            return ++unreachable < 2 * nodes.size();
        }
        unreachable = 0;
        if (response == null) {
            return request.repeatable() || failure instanceof NotSentException;
        }
        return response.status() == 429 || (response.isUnavailable() && request.repeatable());
    }
}
