package clickledger.client;

import clickledger.client.http.ApiRequest;
import clickledger.client.http.NoAnswerException;
import clickledger.client.http.Nodes;
import clickledger.client.http.NotSentException;
import clickledger.client.http.Response;
import clickledger.client.http.UnreachableException;
import clickledger.client.http.Way;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request other than a batch, tried on one node after another for as long as that is safe and may help. A cluster that is
 * slow gets the whole timeout. One that is down, as its refused connections show, does not.
 */
final class ApiCall extends Retried<Response> {
    /** A first try may meet a paused node, or a connection that has died in silence. The later ones are given all the time. */
    private static final Duration FIRST_SILENCE = Duration.ofSeconds(20);

    private static final Pattern ADVERTISERS_PATH = Pattern.compile("/v1/advertisers/([0-9]{1,19})/");

    /** A second copy of these costs little, since the leader shares one answer among equal requests. */
    private static final Pattern DASHBOARD_PATH =
            Pattern.compile("/v1/advertisers/[0-9]+/(ads|(ads/[0-9]+/)?counts)\\?");

    /** A leader goes on with these after their caller has left, so a repeat would compete with its own first try. */
    private static final Pattern LONG_SEARCH_PATH = Pattern.compile("/v1/(rules|clicks/lookup|verdicts/lookup)");

    private final ApiRequest request;
    private final Duration outageTimeout;
    private final long startNs = System.nanoTime();
    private volatile String obstacle = "no node has answered yet";
    private @Nullable Long outageSeenNs;
    private int tries;
    private boolean metSilence;
    private int unreachable;

    ApiCall(Nodes nodes, ApiRequest request, Duration outageTimeout) {
        super(nodes, request.timeout());
        this.outageTimeout = outageTimeout;
        this.request = request;
    }

    boolean hasTaken(Duration time) {
        return System.nanoTime() - startNs >= time.toNanos();
    }

    /** Why the last try failed. */
    String obstacle() {
        return obstacle;
    }

    @Override
    CompletableFuture<Response> nextTry(Duration patience) {
        boolean isBrief = request.repeatable()
                && !isLongSearch()
                && !metSilence
                && request.timeout().compareTo(FIRST_SILENCE.multipliedBy(2)) > 0;
        Duration silence = isBrief || patience.compareTo(FIRST_SILENCE) < 0 ? FIRST_SILENCE : patience;
        ApiRequest next = silence.compareTo(request.timeout()) < 0 ? request.withTimeout(silence) : request;
        return request.isRead() && DASHBOARD_PATH.matcher(request.path()).lookingAt()
                ? nodes.sendHedged(next, nextWay(), patience)
                : nodes.send(next, nextWay(), patience);
    }

    private boolean isLongSearch() {
        return !request.isRead() && LONG_SEARCH_PATH.matcher(request.path()).lookingAt();
    }

    /** An advertiser's figures are the same from every node. Other answers may be the node's own. */
    private Way nextWay() {
        Matcher advertiser = ADVERTISERS_PATH.matcher(request.path());
        if (!request.isRead() || !advertiser.lookingAt()) {
            return Way.GIVEN_NODE;
        }
        return tries++ > 0
                ? Way.NEXT_NODE
                : Way.to(nodes.routes().leaderOfAdvertiser(Long.parseUnsignedLong(advertiser.group(1))));
    }

    @Override
    boolean settle(@Nullable Response response, @Nullable Throwable failure, boolean lastTry) {
        metSilence |= failure instanceof NoAnswerException;
        if (!lastTry && worthRepeating(response, failure) && !hasOutageLasted(response)) {
            obstacle = response != null
                    ? ApiException.explain(response)
                    : String.valueOf(Objects.requireNonNull(failure).getMessage());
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

    private boolean hasOutageLasted(@Nullable Response response) {
        // A machine that has been removed or replaced still answers, but will never serve.
        if (!hasCode(response, "shut_out") && !nodes.areMostDown()) {
            outageSeenNs = null;
            return false;
        }
        if (outageSeenNs == null) {
            outageSeenNs = System.nanoTime();
        }
        return System.nanoTime() - outageSeenNs >= outageTimeout.toNanos();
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
        return response.isOverloaded()
                || (response.isUnavailable() && request.repeatable() && !hasCode(response, "https_only"));
    }

    private static boolean hasCode(@Nullable Response response, String code) {
        return response != null && code.equals(ApiException.of(response).code());
    }
}
