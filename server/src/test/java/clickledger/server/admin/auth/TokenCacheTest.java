package clickledger.server.admin.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import clickledger.core.replica.Refusal;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.Problem;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TokenCacheTest {
    private static final String SECRET = Secrets.create();
    private static final Token.Act ACT = new Token.Act(0, "admin");

    private final FakeCluster shards = new FakeCluster();
    private final TokenCache cache = new TokenCache(shards, Secrets.sha256(FakeCluster.ADMIN));

    @BeforeEach
    void leaveTheShardsToThisCache() {
        shards.close();
    }

    @AfterEach
    void stop() {
        cache.close();
    }

    private static Token token(Token.Act revoked) {
        return new Token("edge", Role.INGEST, null, HexFormat.of().formatHex(Secrets.sha256(SECRET)), ACT, revoked);
    }

    @Test
    void aLateAnswerDoesNotBringARevokedTokenBack() {
        List<CompletableFuture<Changes>> answers = new ArrayList<>();
        shards.on(ReadChanges.class, (_, _) -> {
            answers.add(new CompletableFuture<>());
            return answers.getLast();
        });
        cache.refresh();
        cache.refresh();

        answers.get(1).complete(new Changes(List.of(token(null), token(ACT)), 2, false));
        answers.get(0).complete(new Changes(List.of(token(null)), 1, false));

        assertThat(cache.identify(SECRET)).isNull();
    }

    @Test
    void withoutAControlLeaderKnownTokensWorkAndUnknownOnesAreNotCalledWrong() {
        assertThat(cache.identify(FakeCluster.ADMIN).role()).isEqualTo(Role.OPERATOR);
        shards.on(ReadChanges.class, (_, read) -> {
            if (read.linearizable()) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "no leader");
            }
            return new Changes(List.of(token(null)), 1, false);
        });

        cache.poll();

        await().until(cache::isLoaded);
        assertThat(cache.identify(SECRET).name()).isEqualTo("edge");
        assertThat(cache.identify("nonsense")).isNull();
        assertThatThrownBy(() -> cache.identify(Secrets.create()))
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.status()).isEqualTo(503));
    }
}
