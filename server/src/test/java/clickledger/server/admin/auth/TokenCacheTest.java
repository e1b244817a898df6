package clickledger.server.admin.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.Problem;
import clickledger.testkit.KnownIssue;
import clickledger.testkit.LoneControl;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenCacheTest {
    private static final String SECRET = Secrets.create();
    private static final Token.Act ACT = new Token.Act(0, "admin");

    private final FakeCluster shards = new FakeCluster();
    private TokenCache cache;
    private String adminToken = FakeCluster.ADMIN;

    @TempDir
    Path configDir;

    @BeforeEach
    void leaveTheShardsToThisCache() throws IOException {
        shards.close();
        cache = open(false);
    }

    private TokenCache open(boolean adminRevoked) throws IOException {
        return new TokenCache(shards, List::of, shards.tokenConfig(configDir, adminToken, adminRevoked));
    }

    /** A worker whose time passes only when the test says so. The test polls. */
    private static final class Clocked implements TokenCache.Worker {
        final Queue<Runnable> scheduled = new ArrayDeque<>();
        long nowMs;

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            scheduled.add(task);
        }

        @Override
        public long elapsedMs() {
            return nowMs;
        }

        @Override
        public CompletableFuture<Done> blocking(Runnable work) {
            work.run();
            return CompletableFuture.completedFuture(Done.DONE);
        }

        @Override
        public void close() {}
    }

    /** Learns of a token, loses the control shard's leader, and polls while it hears these of its three nodes. */
    private void passMinutesHearing(int minutes, int... nodes) throws IOException {
        List<NodeView> views = heard(false, nodes);
        passMinutesHearing(minutes, () -> views);
    }

    /** If one leads, it is the first. */
    private static List<NodeView> heard(boolean oneLeads, int... nodes) {
        return IntStream.of(nodes)
                .mapToObj(id -> {
                    boolean leads = oneLeads && id == nodes[0];
                    ReplicaReport control = new ReplicaReport(ShardId.CONTROL, leads, leads, 1, 1, List.of(1, 2, 3));
                    return new NodeView(new Member(id, "", "", ""), Peers.State.CATCHING_UP, List.of(control));
                })
                .toList();
    }

    private void passMinutesHearing(int minutes, Supplier<List<NodeView>> views) throws IOException {
        cache.close();
        Clocked worker = new Clocked();
        cache = new TokenCache(shards, views, shards.tokenConfig(configDir, adminToken, false), worker);
        leaderHas(token(null));
        cache.refresh().join();
        shards.on(ReadChanges.class, (_, _) -> {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "no answer");
        });
        for (int second = 0; second < 60 * minutes; second += 10) {
            assertThat(cache.identifyToIngest(SECRET)).isNotNull();
            if (second < 60) {
                assertThat(cache.identify(SECRET)).isNotNull();
            }
            worker.nowMs += 10_000;
            cache.poll();
        }
    }

    @Test
    void aNodeThatIsCutOffForAMinuteHonoursTokensOnlyForClicksAndToSayWhy() throws IOException {
        passMinutesHearing(1, 1);

        assertCannotTell(SECRET);
        assertCannotTell(FakeCluster.ADMIN);
        assertThat(cache.identifyToIngest(SECRET)).isNotNull();
        assertThat(cache.identifyToDiagnose(FakeCluster.ADMIN)).isNotNull();

        restartInAMinority();
        assertCannotTell(FakeCluster.ADMIN);

        leaderHas(token(null));
        cache.refresh().join();
        assertThat(cache.identify(SECRET)).isNotNull();
    }

    /** The node hears as little as if the control shard's nodes had died, when clicks must go on. */
    @Test
    @KnownIssue(failsWith = "the refusal of a revoked sender")
    void aTokenThatIsRevokedBehindACutSendsNoClicksAfterAMinute() throws IOException {
        passMinutesHearing(1, 1);

        assertThat(catchThrowable(() -> cache.identifyToIngest(SECRET)))
                .as("the refusal of a revoked sender")
                .isInstanceOf(Problem.class);
    }

    @Test
    void aNodeThatIsCutOffForAnHourHonoursTokensOnlyToSayWhy() throws IOException {
        passMinutesHearing(60, 1);

        assertThatThrownBy(() -> cache.identifyToIngest(SECRET)).hasMessageContaining("cut off");
        assertCannotTell(SECRET);
        assertCannotTell(FakeCluster.ADMIN);
        assertThat(cache.identifyToDiagnose(FakeCluster.ADMIN)).isNotNull();

        leaderHas(token(null));
        cache.refresh().join();
        assertThat(cache.identify(SECRET)).isNotNull();
    }

    @Test
    void heartbeatsOfALeaderWhoseTokensCannotBeReadProlongNoToken() throws IOException {
        passMinutesHearing(1, () -> heard(true, 1, 2, 3));
        assertCannotTell(SECRET);

        passMinutesHearing(60, () -> heard(true, 1, 2, 3));
        assertThatThrownBy(() -> cache.identifyToIngest(SECRET)).hasMessageContaining("cut off");
    }

    /** They may have revoked it before they went down. */
    @Test
    void nodesThatComeBackWithoutALeaderEndNoCut() throws IOException {
        List<NodeView> views = new ArrayList<>(heard(false, 1));
        passMinutesHearing(1, () -> views);

        views.addAll(heard(false, 2, 3));
        cache.poll();

        assertCannotTell(SECRET);
    }

    @Test
    void aRestartGivesANodeThatIsCutOffNoNewHour() throws IOException {
        passMinutesHearing(60, 1);

        restartInAMinority();

        assertThat(catchThrowable(() -> cache.identifyToIngest(FakeCluster.ADMIN)))
                .as("the admin token after a restart")
                .isInstanceOf(Problem.class);
    }

    @Test
    void aRevocationAfterAForkReachesANodeThatFollowedTheLosingHistory() {
        LoneControl loser = new LoneControl(FakeCluster.SPEC);
        LoneControl winner = new LoneControl(FakeCluster.SPEC);
        TokenRequests.Create shared =
                new TokenRequests.Create("edge", Role.INGEST, null, token(null).sha256(), "admin");
        loser.ask(shared);
        winner.ask(shared);
        loser.ask(new TokenRequests.Create("lost", Role.INGEST, null, "ab".repeat(32), "admin"));
        shards.on(ReadChanges.class, (_, read) -> loser.ask(read));
        cache.refresh().join();
        shards.on(ReadChanges.class, (_, read) -> winner.ask(read));
        cache.refresh().join();
        assertThat(cache.identify(SECRET)).isNotNull();

        winner.ask(new TokenRequests.Revoke("edge", "admin", cache.adminSha256()));
        cache.refresh().join();

        assertThat(cache.identify(SECRET))
                .as("the token that was revoked after the fork")
                .isNull();
    }

    /** A node with no control replica may be the only one left that has heard of it. */
    @Test
    void aRevocationThatTheControlShardHasLostIsPassedOn() throws IOException {
        cache.close();
        cache = new TokenCache(shards, List::of, shards.tokenConfig(configDir, adminToken, false), new Clocked());
        LoneControl before = new LoneControl(FakeCluster.SPEC);
        LoneControl after = new LoneControl(FakeCluster.SPEC);
        Stream.of(before, after).forEach(control -> control.ask(creation("edge", SECRET)));
        before.ask(new TokenRequests.Revoke("edge", "admin", cache.adminSha256()));
        shards.on(ReadChanges.class, (_, read) -> before.ask(read));
        cache.refresh().join();

        shards.on(ReadChanges.class, (_, read) -> after.ask(read));
        shards.on(TokenRequests.RevokeAgain.class, (_, again) -> after.ask(again));
        cache.poll();

        await().until(() -> cache.revokedName(SECRET) != null);
        assertThat(after.ask(new TokenRequests.ListTokens("", 1))
                        .tokens()
                        .getFirst()
                        .revoked())
                .isNotNull();
    }

    @Test
    void thatOfTheLastOperatorWaitsForAnotherAndHoldsUpNoOther() throws IOException {
        cache.close();
        cache = new TokenCache(shards, List::of, shards.tokenConfig(configDir, adminToken, false), new Clocked());
        LoneControl before = new LoneControl(FakeCluster.SPEC);
        LoneControl after = new LoneControl(FakeCluster.SPEC);
        TokenRequests.Create heir = new TokenRequests.Create("heir", Role.OPERATOR, null, "ab".repeat(32), "admin");
        Stream.of(before, after).forEach(control -> control.ask(creation("edge", SECRET)));
        before.ask(heir);
        before.ask(new TokenRequests.Revoke("admin", "heir", cache.adminSha256()));
        before.ask(new TokenRequests.Revoke("edge", "heir", cache.adminSha256()));
        shards.on(ReadChanges.class, (_, read) -> before.ask(read));
        cache.refresh().join();

        shards.on(ReadChanges.class, (_, read) -> after.ask(read));
        shards.on(TokenRequests.RevokeAgain.class, (_, again) -> after.ask(again));
        cache.poll();
        cache.poll();
        assertThat(after.ask(new ReadChanges(0, true)).tokens())
                .filteredOn(token -> token.revoked() != null)
                .extracting(token -> token.name())
                .containsExactly("edge");

        after.ask(heir);
        cache.poll();

        assertThat(after.ask(new ReadChanges(0, true)).tokens())
                .anyMatch(token -> token.name().equals("admin") && token.revoked() != null);
    }

    /** As after {@code lost-disks-are-gone}. The shard may have gone further than before by the time that the node asks. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5})
    void aNodeThatKeptRunningTakesTheHistoryThatTheShardWentOnWith(int laterChanges) {
        String lost = Secrets.create();
        String created = Secrets.create();
        LoneControl before = new LoneControl(FakeCluster.SPEC);
        LoneControl after = new LoneControl(FakeCluster.SPEC);
        Stream.of(before, after).forEach(control -> control.ask(creation("edge", SECRET)));
        before.ask(creation("lost", lost));
        IntStream.range(0, 2).forEach(i -> before.ask(creation("lost-" + i, Secrets.create())));
        shards.on(ReadChanges.class, (_, read) -> before.ask(read));
        cache.refresh().join();
        after.ask(new TokenRequests.Revoke("edge", "admin", cache.adminSha256()));
        after.ask(creation("new", created));
        IntStream.range(0, laterChanges).forEach(i -> after.ask(creation("new-" + i, Secrets.create())));

        shards.on(ReadChanges.class, (_, read) -> after.ask(read));
        cache.refresh().join();

        assertThat(cache.identify(SECRET)).isNull();
        assertThat(cache.identify(lost)).isNull();
        assertThat(cache.identify(created)).isNotNull();
    }

    @Test
    void refreshesShareThePagesOfALargeTable() throws IOException {
        cache.close();
        cache = new TokenCache(shards, List::of, shards.tokenConfig(configDir, adminToken, false), new Clocked());
        LoneControl control = new LoneControl(FakeCluster.SPEC);
        IntStream.range(0, 22_000).forEach(i -> control.ask(creation("t" + i, "secret " + i)));
        Queue<Runnable> answers = new ArrayDeque<>();
        AtomicInteger sentTokens = new AtomicInteger();
        shards.on(ReadChanges.class, (_, read) -> {
            Changes changes = control.ask(read);
            sentTokens.addAndGet(changes.tokens().size());
            CompletableFuture<Changes> answer = new CompletableFuture<>();
            answers.add(() -> answer.complete(changes));
            return answer;
        });
        List<CompletableFuture<?>> refreshes = new ArrayList<>(List.of(cache.refresh()));
        answers.remove().run();

        IntStream.range(0, 10).forEach(_ -> refreshes.add(cache.refresh()));
        while (!answers.isEmpty()) {
            answers.remove().run();
        }

        assertThat(refreshes).allMatch(refresh -> refresh.state() == Future.State.SUCCESS);
        assertThat(cache.identify("secret 21999")).isNotNull();
        assertThat(sentTokens).hasValueLessThan(23_000);
    }

    private static TokenRequests.Create creation(String name, String secret) {
        return new TokenRequests.Create(
                name, Role.INGEST, null, HexFormat.of().formatHex(Secrets.sha256(secret)), "admin");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDiskThatHangsDoesNotHoldUpAStop() {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> disk = new CompletableFuture<>();
        TokenThread worker = new TokenThread();
        CompletableFuture<Done> write = worker.blocking(() -> {
            begun.complete(null);
            disk.join();
        });
        begun.join();

        worker.close();

        assertThat(write).isNotDone();
        disk.complete(null);
    }

    @Test
    void aControlShardWithoutALeaderStopsNoTokenWhileItsNodesAreHeard() throws IOException {
        passMinutesHearing(60, 1, 2);

        assertThat(cache.identify(SECRET)).isNotNull();
    }

    @Test
    void anOperatorCanAskWhyAfterARestartWithNoLeaderUntilTheTokenIsRevoked() throws IOException {
        String secret = Secrets.create();
        String sha256 = HexFormat.of().formatHex(Secrets.sha256(secret));
        Token operator = new Token("on-call", Role.OPERATOR, null, sha256, ACT, null);
        leaderHas(token(null), operator);
        cache.refresh().join();
        restartInAMinority();

        assertThat(cache.identifyToDiagnose(secret).name()).isEqualTo("on-call");
        assertCannotTell(secret);
        assertThatThrownBy(() -> cache.identifyToDiagnose(SECRET)).isInstanceOf(Problem.class);

        leaderHas(token(null), operator, new Token("on-call", Role.OPERATOR, null, sha256, ACT, ACT));
        cache.refresh().join();
        restartInAMinority();

        assertThatThrownBy(() -> cache.identifyToDiagnose(secret)).isInstanceOf(Problem.class);
    }

    @Test
    void aRestartWithNoLeaderBringsNoExpiredOperatorBack() throws IOException {
        leaderHas(new Token("visitor", Role.OPERATOR, null, token(null).sha256(), ACT, null, FakeCluster.NOW_MS));
        cache.refresh().join();

        restartInAMinority();

        assertThatThrownBy(() -> cache.identifyToDiagnose(SECRET)).isInstanceOf(Problem.class);
    }

    @Test
    void aRestoredTokenWorksOnlyOnceItIsAcceptedWhateverComesLate() {
        Changes restored = new Changes(List.of(token(null)), 1, false, 1);
        shards.on(ReadChanges.class, (_, _) -> restored);
        cache.refresh().join();
        assertCannotTell(SECRET);
        assertThatThrownBy(() -> cache.identifyToDiagnose(SECRET)).hasMessageContaining("token accept");

        leaderHas(token(null));
        cache.refresh().join();
        shards.on(ReadChanges.class, (_, _) -> restored);
        cache.refresh().join();

        assertThat(cache.identify(SECRET).name()).isEqualTo("edge");
    }

    @Test
    void anAcceptanceRevivesNoTokenWhoseRevocationIsOnALaterPage() {
        TokenCopy copy = new TokenCopy(0);
        copy.apply(copy.place(), new Changes(List.of(token(null)), 1, false, 1));

        copy.apply(copy.place(), new Changes(List.of(token(null), revokedAdmin("other")), 2, true, 0));

        assertThat(copy.callers).isEmpty();
    }

    private void leaderHas(Token... changes) {
        shards.on(ReadChanges.class, (_, _) -> new Changes(List.of(changes), changes.length, false));
    }

    /** Starts the node again where only a replica with these changes answers, and waits until it has heard that. */
    private void restartInAMinority(Token... changes) throws IOException {
        cache.close();
        AtomicInteger answers = new AtomicInteger();
        shards.on(ReadChanges.class, (_, read) -> {
            if (read.linearizable()) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "no leader");
            }
            answers.incrementAndGet();
            return new Changes(List.of(changes), changes.length, false);
        });
        cache = open(false);
        cache.poll();
        await().until(() -> cache.isLoaded() || answers.get() > 1);
    }

    private void assertCannotTell(String secret) {
        assertThatThrownBy(() -> cache.identify(secret))
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.status()).isEqualTo(503));
    }

    private static Token revokedAdmin(String secret) {
        return new Token(Token.ADMIN, Role.OPERATOR, null, HexFormat.of().formatHex(Secrets.sha256(secret)), ACT, ACT);
    }

    @AfterEach
    void stop() {
        cache.close();
    }

    private static Token token(Token.Act revoked) {
        return new Token("edge", Role.INGEST, null, HexFormat.of().formatHex(Secrets.sha256(SECRET)), ACT, revoked);
    }

    @Test
    void unknownTokensShareAReadThatBeginsAfterTheyCame() throws IOException {
        Clocked worker = openClocked(List::of);
        List<CompletableFuture<Changes>> answers = new ArrayList<>();
        shards.on(ReadChanges.class, (_, _) -> {
            answers.add(new CompletableFuture<>());
            return answers.getLast();
        });
        List<CompletableFuture<Done>> flood = Stream.generate(() -> cache.check(Secrets.create(), () -> false))
                .limit(100)
                .toList();
        worker.scheduled.remove().run();
        assertThat(worker.scheduled).isEmpty();

        CompletableFuture<Done> late = cache.check(SECRET, () -> false);
        answers.getFirst().complete(new Changes(List.of(), 0, false));

        assertThat(flood).allSatisfy(check -> assertThat(check).isCompleted());
        assertThat(late).isNotDone();
        worker.scheduled.remove().run();
        answers.get(1).complete(new Changes(List.of(token(null)), 1, false));
        assertThat(late.exceptionNow()).hasMessageContaining("send the request again");
        assertThat(cache.needsCheck(SECRET)).isFalse();
    }

    @Test
    void aRemovedOrReplacedMachineIsNamedForAsLongAsItMayHonourTokens() throws IOException {
        List<NodeView> roster = new ArrayList<>(heard(true, 1, 2, 3));
        Clocked worker = openClocked(() -> roster);
        cache.poll();
        roster.removeLast();
        roster.set(0, new NodeView(new Member(1, "moved", "", ""), Peers.State.READY, List.of()));
        roster.set(1, new NodeView(new Member(2, "", "", "", 1), Peers.State.READY, List.of()));
        cache.poll();

        worker.nowMs += 3_600_000;
        assertThat(cache.formerNodes()).containsExactlyInAnyOrder(2, 3);
        worker.nowMs += 120_000;
        assertThat(cache.formerNodes()).isEmpty();
    }

    @Test
    @KnownIssue(failsWith = "the removed nodes that a restarted one names")
    void aRemovedMachineIsNamedAfterARestartToo() throws IOException {
        List<NodeView> roster = new ArrayList<>(heard(true, 1, 2, 3));
        openClocked(() -> roster);
        cache.poll();
        roster.removeLast();
        cache.poll();

        openClocked(() -> roster);

        assertThat(cache.formerNodes())
                .as("the removed nodes that a restarted one names")
                .containsExactly(3);
    }

    private Clocked openClocked(Supplier<List<NodeView>> views) throws IOException {
        cache.close();
        Clocked worker = new Clocked();
        cache = new TokenCache(shards, views, shards.tokenConfig(configDir, adminToken, false), worker);
        cache.refresh().join();
        return worker;
    }

    @Test
    void aLateAnswerDoesNotBringARevokedTokenBack() {
        List<CompletableFuture<Changes>> answers = new ArrayList<>();
        shards.on(ReadChanges.class, (_, _) -> {
            answers.add(new CompletableFuture<>());
            return answers.getLast();
        });
        CompletableFuture<?> first = cache.refresh();
        CompletableFuture<?> second = cache.refresh();

        answers.get(1).complete(new Changes(List.of(token(null), token(ACT)), 2, false));
        answers.get(0).complete(new Changes(List.of(token(null)), 1, false));
        CompletableFuture.allOf(first, second).join();

        assertThat(cache.identify(SECRET)).isNull();
    }

    @Test
    void withoutAControlLeaderKnownTokensWorkAndUnknownOnesAreNotCalledWrong() throws IOException {
        leaderHas(token(null));
        cache.refresh().join();

        restartInAMinority(token(null));

        assertThat(cache.identify(SECRET).name()).isEqualTo("edge");
        assertThat(cache.identify(FakeCluster.ADMIN).role()).isEqualTo(Role.OPERATOR);
        assertThat(cache.identify("nonsense")).isNull();
        assertCannotTell(Secrets.create());
    }

    /** As at a founder's first start, or the first after an upgrade. */
    @Test
    void aNodeThatHasNeverHeardALeaderCallsNoTokenWrong() throws IOException {
        restartInAMinority(token(null));

        assertCannotTell(SECRET);
        assertThat(cache.identifyToDiagnose(FakeCluster.ADMIN).role()).isEqualTo(Role.OPERATOR);
        assertThat(cache.identify("nonsense")).isNull();
        assertCannotTell(Secrets.create());
    }

    @Test
    void aNodeThatLostItsFileLetsTheRevokedAdminTokenOnlyDiagnoseAndOnlyUntilItHears() throws IOException {
        leaderHas(revokedAdmin(FakeCluster.ADMIN));
        cache.refresh().join();
        Files.delete(configDir.resolve("seen-tokens"));
        Files.delete(configDir.resolve("seen-by-run"));
        reboot();

        restartInAMinority();
        assertCannotTell(FakeCluster.ADMIN);

        leaderHas(revokedAdmin(FakeCluster.ADMIN));
        cache.refresh().join();
        assertThat(cache.identifyToDiagnose(FakeCluster.ADMIN)).isNull();
    }

    @Test
    void aNodeThatLostOnlyOneOfItsNotesStillKnowsTheAdminTokenAsRevoked() throws IOException {
        leaderHas(revokedAdmin(FakeCluster.ADMIN));
        cache.refresh().join();
        Files.delete(configDir.resolve("seen-tokens"));
        reboot();

        restartInAMinority();

        assertThat(cache.identify(FakeCluster.ADMIN)).isNull();
        assertThat(cache.identifyToDiagnose(FakeCluster.ADMIN)).isNull();
    }

    @Test
    void aRestartBesideAStaleReplicaBringsNoRevokedTokenBack() throws IOException {
        leaderHas(token(null), token(ACT), revokedAdmin(FakeCluster.ADMIN));
        cache.refresh().join();

        restartInAMinority(token(null));

        assertCannotTell(SECRET);
        assertThat(cache.identify(FakeCluster.ADMIN)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void notesThatArePutBackBringNoRevokedTokenBack(boolean reboots) throws IOException {
        leaderHas(token(null));
        cache.refresh().join();
        copyNotes("", "image");
        leaderHas(token(null), token(ACT), revokedAdmin(adminToken));
        cache.refresh().join();

        copyNotes("image", "");
        if (reboots) {
            reboot();
        }
        restartInAMinority(token(null));

        assertCannotTell(SECRET);
        if (reboots) {
            assertCannotTell(adminToken);
        } else {
            assertThat(cache.identifyToDiagnose(adminToken)).isNull();
        }
    }

    @Test
    @KnownIssue(failsWith = "the refusal to diagnose")
    void aMachineThatIsPutBackLetsNoRevokedOperatorDiagnose() throws IOException {
        leaderHas();
        cache.refresh().join();
        copyNotes("", "image");
        leaderHas(revokedAdmin(adminToken));
        cache.refresh().join();

        copyNotes("image", "");
        reboot();
        restartInAMinority();

        assertThat(catchThrowable(() -> cache.identifyToDiagnose(adminToken)))
                .as("the refusal to diagnose")
                .isInstanceOf(Problem.class);
    }

    @Test
    void anEarlierHostVouchesForNoNotesOfALaterOne() throws IOException {
        leaderHas(token(null));
        cache.refresh().join();
        copyNotes("boot", "first-host");
        cache.close();
        cache = open(false);
        cache.refresh().join();

        copyNotes("first-host", "boot");
        restartInAMinority(token(null));

        assertCannotTell(SECRET);
    }

    @Test
    void afterARebootTheAdminTokenDiagnosesUntilAnyReplicaCallsItRevoked() throws IOException {
        leaderHas();
        cache.refresh().join();
        reboot();

        restartInAMinority();
        assertCannotTell(adminToken);
        assertThat(cache.identifyToDiagnose(adminToken)).isNotNull();

        restartInAMinority(revokedAdmin(adminToken));
        assertThat(cache.identifyToDiagnose(adminToken)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRevocationHoldsForItsOwnAdminTokenAndNoOther(boolean reboots) throws IOException {
        for (String configured : List.of(FakeCluster.ADMIN, Secrets.create(), FakeCluster.ADMIN)) {
            leaderHas(revokedAdmin(FakeCluster.ADMIN));
            cache.refresh().join();
            adminToken = configured;
            if (reboots) {
                reboot();
            }

            restartInAMinority();

            assertThat(cache.identifyToDiagnose(configured) == null).isEqualTo(configured.equals(FakeCluster.ADMIN));
        }
    }

    @Test
    void aRevocationThatNamesNoAdminTokenLetsNoneIn() throws IOException {
        new SeenTokens(1, SeenTokens.Admin.REVOKED).write(new LocalDisk(configDir));

        restartInAMinority();

        assertThatThrownBy(() -> cache.identifyToDiagnose(adminToken)).isInstanceOf(Problem.class);
    }

    private void reboot() throws IOException {
        new LocalDisk(configDir).delete("boot");
    }

    private void copyNotes(String from, String to) throws IOException {
        Disk source = new LocalDisk(configDir.resolve(from));
        for (String name : source.list("")) {
            if (name.startsWith("seen-")) {
                new LocalDisk(configDir.resolve(to))
                        .replace(name, source.read(name).orElseThrow());
            }
        }
    }

    @Test
    void aNodeThatCouldNotSaveARevocationBelievesOnlyTheLeaderAfterARestart() throws IOException {
        leaderHas(token(null));
        cache.refresh().join();
        Files.createDirectory(configDir.resolve("seen-tokens.draft"));
        leaderHas(token(null), token(ACT));
        cache.refresh().join();

        restartInAMinority(token(null));

        assertCannotTell(SECRET);
    }

    @Test
    void anAddedNodeHonoursNoTokenUntilItHasHeardTheLeader() throws IOException {
        SeenTokens.forget(new LocalDisk(configDir));
        restartInAMinority(token(null));
        assertCannotTell(FakeCluster.ADMIN);
        assertCannotTell(SECRET);

        // The admin token of the cluster that this one was restored from.
        leaderHas(token(null), revokedAdmin(Secrets.create()));
        cache.refresh().join();
        assertThat(cache.identify(FakeCluster.ADMIN).role()).isEqualTo(Role.OPERATOR);
    }

    @Test
    void isLoadedOnlyOnceItHasAllChangesAndThenNamesRevokedTokens() {
        List<Changes> pages = List.of(
                new Changes(List.of(token(null)), 1, true),
                new Changes(List.of(token(null), token(ACT), revokedAdmin(FakeCluster.ADMIN)), 3, false));
        List<Boolean> loaded = new CopyOnWriteArrayList<>();
        shards.on(ReadChanges.class, (_, read) -> {
            assertThat(read.afterVersion()).isZero();
            loaded.add(cache.isLoaded());
            return pages.get(loaded.size() - 1);
        });

        cache.refresh().join();

        assertThat(loaded).containsExactly(false, false);
        assertThat(cache.isLoaded()).isTrue();
        assertThat(cache.revokedName(SECRET)).isEqualTo("edge");
        assertThat(cache.revokedName(FakeCluster.ADMIN)).isEqualTo(Token.ADMIN);
        assertThat(cache.revokedName(Secrets.create())).isNull();
    }

    @Test
    void aDiskThatHangsDelaysTheConfirmationButNoRevocation() throws IOException {
        cache.close();
        CompletableFuture<Void> disk = new CompletableFuture<>();
        Disk real = new LocalDisk(configDir);
        Disk hanging = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (cache.isLoaded()) {
                        disk.join();
                    }
                    return method.invoke(real, arguments);
                });
        cache = new TokenCache(
                shards,
                List::of,
                new TokenCache.Config(
                        hanging,
                        new LocalDisk(configDir.resolve("boot")),
                        1,
                        new byte[32],
                        false,
                        List.of(),
                        () -> shards.clock));
        try {
            leaderHas(token(null));
            CompletableFuture<?> created = cache.refresh();
            await().until(cache::isLoaded);
            leaderHas(token(null), token(ACT));
            CompletableFuture<?> revoked = cache.refresh();

            await().until(() -> cache.revokedName(SECRET) != null);
            assertThat(created).isNotDone();
            assertThat(revoked).isNotDone();
            disk.complete(null);
            revoked.join();
            assertThat(SeenTokens.read(real).orElseThrow().version()).isEqualTo(2);
        } finally {
            disk.complete(null);
        }
    }

    @Test
    void aRevocationByTheSettingIsPassedOnToTheCluster() throws IOException {
        cache.close();
        cache = open(true);
        leaderHas();
        cache.poll();

        assertThat(cache.identify(FakeCluster.ADMIN)).isNull();
        await().untilAsserted(() -> assertThat(shards.asked(TokenRequests.Revoke.class))
                .extracting(TokenRequests.Revoke::name)
                .contains(Token.ADMIN));
    }
}
