package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tokens are created, revoked and read while nodes fail. No answer may bring a revoked one back. */
class TokensTest {
    private static final long TIMEOUT_MS = 4000;
    private static final String ADMIN_SHA_256 = "admin's";
    private static final List<String> NAMES = List.of("ops-1", "ops-2", "edge-1", "edge-2", "edge-3", "edge-4");

    @Test
    void whatWasConfirmedStaysAndOneOperatorIsAlwaysLeft() {
        List<Long> seeds = LongStream.range(0, Long.getLong("tokens.schedules", 60))
                .boxed()
                .toList();
        List<Integer> revoked = Runs.all(seeds, seed -> "seed " + seed, seed -> new Run(seed).run());
        assertThat(revoked.stream().mapToInt(Integer::intValue).sum()).isGreaterThan(2 * seeds.size());
    }

    /** Random faults seldom line up like this. */
    @Test
    void aNodeThatRestartsBesideAStaleReplicaRevivesNoToken() {
        Runs.all(LongStream.range(0, 12).boxed().toList(), seed -> "seed " + seed, seed -> {
            Setup setup = new Setup(Setup.oneShardOfEachKind(), 5, false, 1);
            World world = new World(new Scheduler(seed), setup.spec(), setup.nodes(), setup.soundReplicas());
            TokenUsers users = new TokenUsers(world);
            Faults faults = new Faults(world);
            faults.awaitRecovery();
            useTokens(users, world, 20);
            cutApart(world, 1, 2, 3, 4, 5);
            useTokens(users, world, 40);

            world.network().heal();
            cutApart(world, 1, 3, 4, 5);
            cutApart(world, 2, 3, 4, 5);
            world.node(2).crash();
            world.node(2).start();
            useTokens(users, world, 40);

            faults.heal();
            faults.awaitRecovery();
            users.checkAllFollow();
            return seed;
        });
    }

    private static void useTokens(TokenUsers users, World world, int steps) {
        for (int step = 0; step < steps; step++) {
            world.scheduler().runFor(150);
            users.act();
        }
    }

    private static void cutApart(World world, int lone, int... others) {
        for (int other : others) {
            world.network().cut(lone, other);
            world.network().cut(other, lone);
        }
    }

    static final class Run {
        private final Scheduler scheduler;
        private final SplittableRandom random;
        private final World world;
        private final Set<Token> confirmed = new HashSet<>();
        private final List<Answer> answers = new ArrayList<>();

        /** @param confirmedBefore what it must hold; empty for the answer of any replica */
        private record Answer(List<Token> changes, Set<Token> confirmedBefore) {}

        Run(long seed) {
            Setup setup = Setup.draw(seed);
            scheduler = new Scheduler(seed);
            random = scheduler.random();
            world = new World(scheduler, setup.spec(), setup.nodes(), setup.soundReplicas());
            world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
        }

        /** Returns how many tokens were revoked. */
        int run() {
            Faults faults = new Faults(world);
            faults.start();
            for (int step = 0; step < 150; step++) {
                scheduler.runFor(random.nextInt(300));
                act();
            }
            faults.heal();
            faults.awaitRecovery();

            Inspector inspector = new Inspector(world);
            List<Token> history =
                    inspector.ask(ShardId.CONTROL, new ReadChanges(0, true)).tokens();
            assertThat(history).containsAll(confirmed);
            for (Answer answer : answers) {
                // A node's cache compares replicas by their versions alone.
                assertThat(history.subList(0, answer.changes().size())).isEqualTo(answer.changes());
                assertThat(answer.changes()).containsAll(answer.confirmedBefore());
            }
            List<Token> listed = inspector
                    .ask(ShardId.CONTROL, new TokenRequests.ListTokens("", 100))
                    .tokens();
            List<Token> revoked =
                    history.stream().filter(token -> token.revoked() != null).toList();
            assertThat(listed).containsAll(revoked);
            if (revoked.stream().anyMatch(token -> token.name().equals(Token.ADMIN))) {
                assertThat(listed).anyMatch(token -> token.role() == Role.OPERATOR && token.revoked() == null);
            }
            return revoked.size();
        }

        private void act() {
            String name = NAMES.get(random.nextInt(NAMES.size()));
            Role role = name.startsWith("ops") ? Role.OPERATOR : Role.INGEST;
            switch (random.nextInt(10)) {
                case 0, 1 ->
                    ask(new TokenRequests.Create(name, role, null, name + random.nextInt(2), "test"), confirmed::add);
                case 2 -> revoke(name);
                case 3 -> {
                    revoke(name);
                    revoke(Token.ADMIN);
                }
                case 4, 5, 6 -> {
                    Set<Token> before = Set.copyOf(confirmed);
                    ask(new ReadChanges(0, true), changes -> answers.add(new Answer(changes.tokens(), before)));
                }
                default -> readAnyReplica();
            }
        }

        private void revoke(String name) {
            ask(new TokenRequests.Revoke(name, "test", ADMIN_SHA_256), confirmed::add);
        }

        private void readAnyReplica() {
            for (int node : world.outside().servingNodes(ShardId.CONTROL)) {
                var _ = world.outside()
                        .callReplica(node, ShardId.CONTROL, new ReadChanges(0, false), TIMEOUT_MS)
                        .thenApply(Changes::tokens)
                        .thenAccept(changes -> answers.add(new Answer(changes, Set.of())));
            }
        }

        private <R> void ask(Request<R> request, Consumer<R> ifAnswered) {
            var _ = world.outside()
                    .callLeader(ShardId.CONTROL, request, TIMEOUT_MS)
                    .thenAccept(ifAnswered);
        }
    }
}
