package clickledger.server.admin.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import clickledger.core.control.ControlReplica;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests.AcceptRestored;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.Create;
import clickledger.core.tokens.TokenRequests.ListTokens;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.core.tokens.TokenRequests.Revoke;
import clickledger.core.tokens.TokenRequests.RevokeAgain;
import clickledger.core.tokens.TokenTable;
import clickledger.server.http.FakeCluster;
import clickledger.testkit.LoneControl;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the token table does with requests that overlap or repeat. */
@Tag("slow")
class TokenTableTest {
    private static final String ADMIN_SHA_256 = "admin's";
    private static final Create OPS = new Create("ops", Role.OPERATOR, null, "ops's", "admin");

    private CompletableFuture<Done> leading = CompletableFuture.completedFuture(Done.DONE);
    private CompletableFuture<Done> committed = CompletableFuture.completedFuture(Done.DONE);
    private long heapBytes = 256 << 20;

    private final Replica.Factory factory = (context, checkpoint) ->
            ControlReplica.factory(Map.of(), heapBytes, ADMIN_SHA_256).open(context, checkpoint);

    private final LoneControl control = new LoneControl(FakeCluster.SPEC, factory) {
        @Override
        public int formatVersion() {
            return FormatVersion.newest();
        }

        @Override
        public CompletableFuture<Done> readBarrier() {
            return leading;
        }

        @Override
        public CompletableFuture<Object> propose(byte[] entry) {
            return committed.thenCompose(_ -> super.propose(entry));
        }
    };

    @Test
    void aRepeatedCreationSucceedsOnlyWithTheSameSecret() {
        Token first = control.ask(OPS);

        assertThat(control.ask(OPS)).isEqualTo(first);
        assertThatThrownBy(() -> control.ask(new Create("ops", Role.OPERATOR, null, "another", "admin")))
                .hasMessage("there is or was a token named ops");
    }

    @Test
    void aRestoredOperatorIsSuspendedAcrossRestartsAndCannotStandInForTheAdmin() {
        control.ask(OPS);
        Checkpoint backup = control.checkpoint();
        byte[] restored = ControlReplica.edit(
                backup, concerns -> concerns.compute(ControlReplica.TOKENS, (_, saved) -> TokenTable.restored(saved)));
        control.startFrom(new Checkpoint(backup.index(), restored, backup.files()));
        control.ask(new Create("edge", Role.INGEST, null, "edge's", "admin"));
        control.restart();
        Revoke ofAdmin = new Revoke("admin", "admin", ADMIN_SHA_256);

        assertThat(control.ask(new ListTokens("", 10)).suspended()).containsExactly("ops");
        assertThatThrownBy(() -> control.ask(ofAdmin)).hasMessageContaining("the last operator token");

        control.ask(new AcceptRestored("admin"));
        control.restart();

        assertThat(control.ask(new ListTokens("", 10)).suspended()).isNull();
        assertThat(control.ask(ofAdmin).revoked()).isNotNull();
    }

    @Test
    void ofTwoOperatorsWhoRevokeEachOtherAtOnceOneIsLeft() {
        control.ask(OPS);
        committed = new CompletableFuture<>();
        CompletableFuture<Token> one = control.send(new Revoke("ops", "admin", ADMIN_SHA_256));
        CompletableFuture<Token> other = control.send(new Revoke("admin", "ops", ADMIN_SHA_256));

        committed.complete(Done.DONE);

        assertThatThrownBy(CompletableFuture.allOf(one, other)::join).hasMessageContaining("the last operator token");
        assertThat(control.ask(new ReadChanges(1, true)).tokens()).hasSize(1);
    }

    @Test
    void aRevokedOperatorChangesNoTokenThoughItsNodeHasNotHeard() {
        control.ask(OPS);
        control.ask(new Create("edge", Role.INGEST, null, "edge's", "ops"));
        Token revoked = control.ask(new Revoke("ops", "ops", ADMIN_SHA_256));

        assertThatThrownBy(() -> control.ask(new Create("heir", Role.OPERATOR, null, "heir's", "ops")))
                .hasMessage("the token ops has been revoked");
        assertThatThrownBy(() -> control.ask(new Revoke("edge", "ops", ADMIN_SHA_256)))
                .hasMessage("the token ops has been revoked");
        assertThat(control.ask(new Revoke("ops", "ops", ADMIN_SHA_256))).isEqualTo(revoked);
    }

    @Test
    void revocationsAreMadeAgainButForTheLastOperators() {
        control.ask(OPS);
        Token edge = control.ask(new Create("edge", Role.INGEST, null, "edge's", "ops"));
        Token.Act act = new Token.Act(edge.created().atMs(), "heir");

        control.ask(new RevokeAgain("edge", act, null));
        control.ask(new RevokeAgain("admin", act, ADMIN_SHA_256));
        assertThat(control.send(new RevokeAgain("ops", act, null))).isCompletedExceptionally();

        assertThat(control.ask(new ReadChanges(0, true)).tokens())
                .filteredOn(token -> token.revoked() != null)
                .extracting(Token::name)
                .containsExactly("edge", "admin");
    }

    @Test
    void theLastOperatorsLostRevocationHoldsOnceThereIsAnother() {
        RevokeAgain again = new RevokeAgain("admin", new Token.Act(0, "heir"), ADMIN_SHA_256);
        CompletableFuture<Done> first = control.send(again);
        control.ask(OPS);

        // A node repeats only what was refused.
        if (first.isCompletedExceptionally()) {
            control.ask(again);
        }

        assertThat(control.ask(new ReadChanges(0, true)).tokens())
                .as("the revoked tokens")
                .anyMatch(token -> token.name().equals("admin") && token.revoked() != null);
    }

    @Test
    void anAdminTokenThatWasResetIsAnOperatorWhenARevocationIsMadeAgain() {
        Token ops = control.ask(OPS);
        control.ask(new Revoke("admin", "ops", "the former admin's"));

        control.ask(new RevokeAgain("ops", new Token.Act(ops.created().atMs(), "admin"), null));

        assertThat(control.ask(new ReadChanges(0, true)).tokens())
                .filteredOn(token -> token.revoked() != null)
                .extracting(Token::name)
                .containsExactly("admin", "ops");
    }

    @Test
    void aRevocationThatIsMadeAgainSparesALaterTokenOfThatName() {
        Token token = control.ask(new Create("edge", Role.INGEST, null, "edge's", "admin"));

        control.ask(new RevokeAgain("edge", new Token.Act(token.created().atMs() - 1, "admin"), null));

        assertThat(control.ask(new ReadChanges(0, true)).tokens()).containsExactly(token);
    }

    @Test
    void aDeposedLeaderDoesNotSayThatThereIsNoSuchToken() {
        leading = new CompletableFuture<>();
        CompletableFuture<Token> answer = control.send(new Revoke("edge", "admin", ADMIN_SHA_256));
        assertThat(answer).isNotDone();

        leading.completeExceptionally(new Refusal(Refusal.Code.NOT_LEADER, "deposed"));

        assertThatThrownBy(answer::join).hasMessageContaining("deposed");
        leading = CompletableFuture.completedFuture(Done.DONE);
        control.ask(OPS);
        assertThat(control.ask(new Revoke("ops", "admin", ADMIN_SHA_256)).revoked())
                .isNotNull();
    }

    @Test
    void onlyAReadThatMayBeStaleIsAnsweredWithoutAMajority() {
        control.ask(OPS);
        leading = new CompletableFuture<>();

        assertThat(control.send(new ReadChanges(0, true))).isNotDone();
        assertThat(control.ask(new ReadChanges(0, false)).tokens()).hasSize(1);
    }

    @Test
    void atTheLimitTheLastOperatorTokenCanStillBeReplaced() {
        createForAdvertisers(100_000);
        assertThatThrownBy(() -> control.ask(new Create("edge", Role.INGEST, null, "edge's", "admin")))
                .hasMessageContaining("at most 100000 tokens");

        assertThatThrownBy(() -> control.ask(new Create("visitor", Role.OPERATOR, null, "visitor's", "admin", 1L)))
                .hasMessageContaining("at most 100000 tokens");

        String leaked = "admin";
        for (String heir : List.of("ops-1", "ops-2", "ops-3")) {
            control.ask(new Create(heir, Role.OPERATOR, null, heir + "'s", leaked));
            assertThat(control.ask(new Revoke(leaked, heir, ADMIN_SHA_256)).revoked())
                    .isNotNull();
            leaked = heir;
        }
        control.ask(new Create("second", Role.OPERATOR, null, "second's", "ops-3"));
        assertThatThrownBy(() -> control.ask(new Create("third", Role.OPERATOR, null, "third's", "ops-3")))
                .hasMessageContaining("at most 100000 tokens");
    }

    @Test
    void atTheDefaultHeapEachAdvertiserCanHaveATokenAndReplaceIt() {
        heapBytes = 4L << 30;
        control.restart();
        createForAdvertisers(400_000);
        for (long id = 1; id <= 400_000; id++) {
            control.ask(new Create("second-" + id, Role.ADVERTISER, id, id + "'s second", "admin"));
            control.ask(new Revoke("advertiser-" + id, "admin", ADMIN_SHA_256));
        }

        assertThat(control.checkpoint().state()).hasSizeLessThan(1 << 20);
        control.restart();

        Changes last = control.ask(new ReadChanges(1_199_998, true));
        assertThat(last.more()).isFalse();
        assertThat(last.tokens())
                .extracting(Token::name, token -> token.revoked() != null)
                .containsExactly(tuple("second-400000", false), tuple("advertiser-400000", true));
        assertThat(control.ask(new ListTokens("", 1)).tokens().getFirst().revoked())
                .isNotNull();
    }

    @Test
    void replicasThatSaveAtOtherTimesSaveTheSame() {
        LoneControl other = new LoneControl(FakeCluster.SPEC);
        for (long id = 1; id <= 16_000; id++) {
            Create create = new Create("advertiser-" + id, Role.ADVERTISER, id, id + "'s", "admin");
            control.ask(create);
            other.ask(create);
            if (id % 2_500 == 0) {
                other.restart();
            }
        }

        assertThat(control.checkpoint().files())
                .hasSize(3)
                .isEqualTo(other.checkpoint().files());
        assertThat(control.checkpoint().state()).isEqualTo(other.checkpoint().state());
    }

    /** Each replica's own timer meets another entry, and a checkpoint is stored only once a majority has made it. */
    @Test
    void whileChangesKeepComingTheLeaderLogsWhereToTakeACheckpoint() {
        control.loop().run(0);
        for (long id = 1; id <= 30; id++) {
            control.ask(new Create("advertiser-" + id, Role.ADVERTISER, id, id + "'s", "admin"));
            control.loop().run(1000);
        }
        control.loop().run(60_000);
        long entries = control.entries();
        control.loop().run(60_000);

        assertThat(entries).isBetween(31L, 34L);
        assertThat(control.entries()).isEqualTo(entries);
    }

    private void createForAdvertisers(int count) {
        for (long id = 1; id <= count; id++) {
            control.ask(new Create("advertiser-" + id, Role.ADVERTISER, id, id + "'s", "admin"));
        }
    }
}
