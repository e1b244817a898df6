package clickledger.simulation;

import static clickledger.simulation.world.Invariant.TOKENS_HOLD;

import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.net.Transport;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.server.admin.auth.Secrets;
import clickledger.server.admin.auth.SeenTokens;
import clickledger.server.admin.auth.TokenCache;
import clickledger.server.http.Problem;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Gives each node the shipping {@link TokenCache}, changes tokens as the routes do, and presents every token to every node. */
final class TokenUsers {
    /** The manual's "about 2 s": a poll's period, after a poll that was lost has timed out at the leader and at a replica. */
    static final long FOLLOWS_WITHIN_MS = 2000 + 2 * 1500 + 500;

    private static final String ADMIN_SECRET = secretOf(Token.ADMIN);
    private static final long TIMEOUT_MS = 4000;
    private static final long REFRESH_TIMEOUT_MS = 1000;
    private static final int MAX_TOKENS = 6;

    record Confirmed(List<String> created, List<String> revoked) {}

    private enum Answer {
        HONOURED,
        REFUSED,
        CANNOT_TELL
    }

    /** One machine's knowledge, which lives as long as its configuration folder does. */
    private static final class Holder {
        final Set<String> knownRevoked = new HashSet<>();

        /** Those that this run of its program has confirmed. */
        final Set<String> knownCreated = new HashSet<>();

        TokenCache cache;
    }

    private final World world;
    private final Scheduler scheduler;
    private final PartDice random;
    private final Map<SimulatedDisk, Holder> holders = new HashMap<>();
    private final List<String> created = new ArrayList<>();
    private final Set<String> maybeRevoked = new HashSet<>();
    private final List<String> revoked = new ArrayList<>();
    private int asked;

    TokenUsers(World world) {
        this.world = world;
        scheduler = world.scheduler();
        random = scheduler.dice("tokens");
        world.onStart(this::start);
    }

    Confirmed confirmed() {
        return new Confirmed(List.copyOf(created), List.copyOf(revoked));
    }

    /** For a restored cluster. */
    void continueFrom(TokenUsers old, Confirmed beforeBackup) {
        asked = old.asked;
        maybeRevoked.addAll(old.maybeRevoked);
        created.addAll(beforeBackup.created());
        revoked.addAll(beforeBackup.revoked());
    }

    void act() {
        int kind = random.nextInt(12);
        if (kind == 0 && asked < MAX_TOKENS) {
            create("user-" + asked++);
        } else if (kind == 1 && !created.isEmpty()) {
            revoke(random.nextInt(4) == 0 ? Token.ADMIN : created.get(random.nextInt(created.size())));
        }
        world.nodes().stream().filter(SimulatedNode::running).forEach(this::present);
    }

    /** In a cluster that has recovered: every node follows in time, though nobody tells it. */
    void checkAllFollow() {
        Confirmed before = confirmed();
        long deadlineMs = scheduler.nowMs() + FOLLOWS_WITHIN_MS;
        for (SimulatedNode node : world.nodes()) {
            Holder holder = holders.get(node.configDisk());
            scheduler.runUntil(() -> follows(holder, before), deadlineMs - scheduler.nowMs());
            holder.knownCreated.addAll(before.created());
            holder.knownRevoked.addAll(before.revoked());
            present(node);
        }
    }

    private void start(SimulatedNode node, Machine machine, Transport transport, Shards shards) throws IOException {
        if (node.generation() > 0 && !holders.containsKey(node.configDisk())) {
            // As the command that replaces a node does.
            SeenTokens.forget(machine.config());
        }
        TokenCache cache = new TokenCache(
                shards,
                List::of,
                new TokenCache.Config(
                        machine,
                        Secrets.sha256(ADMIN_SECRET),
                        false,
                        List.of(),
                        () -> new ClockStatus(scheduler.nowMs(), scheduler.nowMs(), 0)),
                new OnNodeLoop(machine, scheduler));
        transport.serve(TokenCache.Refresh.class, (_, _) -> cache.refresh());
        Holder holder = holders.computeIfAbsent(node.configDisk(), _ -> new Holder());
        holder.cache = cache;
        holder.knownCreated.clear();
        machine.loop().execute(cache::poll);
    }

    private void create(String name) {
        Role role = random.nextBoolean() ? Role.OPERATOR : Role.INGEST;
        change(
                new TokenRequests.Create(name, role, null, sha256Of(name), "test"),
                () -> created.add(name),
                holder -> holder.knownCreated.add(name));
    }

    private void revoke(String name) {
        maybeRevoked.add(name);
        change(
                new TokenRequests.Revoke(name, "test", sha256Of(Token.ADMIN)),
                () -> revoked.add(name),
                holder -> holder.knownRevoked.add(name));
    }

    /** The node that takes the request may die before it has told the others. */
    private void change(Request<Token> request, Runnable onConfirmed, Consumer<Holder> onReached) {
        var _ = world.outside().callLeader(ShardId.CONTROL, request, TIMEOUT_MS).thenRun(() -> {
            onConfirmed.run();
            if (random.nextInt(3) > 0) {
                world.nodes().forEach(node -> tell(node, onReached));
            }
        });
    }

    private void tell(SimulatedNode node, Consumer<Holder> onReached) {
        Holder holder = holders.get(node.configDisk());
        TokenCache told = holder == null ? null : holder.cache;
        var _ = world.outside()
                .callNode(node.id(), new TokenCache.Refresh(), REFRESH_TIMEOUT_MS)
                .thenRun(() -> {
                    if (told != null && holder.equals(holders.get(node.configDisk())) && told.equals(holder.cache)) {
                        onReached.accept(holder);
                    }
                });
    }

    private void present(SimulatedNode node) {
        Holder holder = holders.get(node.configDisk());
        for (String name : holder.knownRevoked) {
            scheduler.check(
                    answer(holder, name) != Answer.HONOURED,
                    TOKENS_HOLD,
                    () -> "node " + node.id() + " honours the revoked token " + name);
        }
        for (String name : holder.knownCreated) {
            scheduler.check(
                    maybeRevoked.contains(name) || answer(holder, name) == Answer.HONOURED,
                    TOKENS_HOLD,
                    () -> "node " + node.id() + " doesn't honour the token " + name);
        }
    }

    private boolean follows(Holder holder, Confirmed before) {
        return before.revoked().stream().allMatch(name -> answer(holder, name) == Answer.REFUSED)
                && before.created().stream()
                        .allMatch(name -> maybeRevoked.contains(name) || answer(holder, name) == Answer.HONOURED);
    }

    private static Answer answer(Holder holder, String name) {
        try {
            return holder.cache.identifyToIngest(secretOf(name)) == null ? Answer.REFUSED : Answer.HONOURED;
        } catch (Problem _) {
            return Answer.CANNOT_TELL;
        }
    }

    private static String secretOf(String name) {
        return "cl_" + name + "x".repeat(32 - name.length());
    }

    private static String sha256Of(String name) {
        return HexFormat.of().formatHex(Secrets.sha256(secretOf(name)));
    }

    private record OnNodeLoop(Machine machine, Scheduler scheduler) implements TokenCache.Worker {
        @Override
        public void execute(Runnable task) {
            machine.loop().execute(task);
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            machine.loop().schedule(delayMs, task);
        }

        /** It takes no part in the skipping of days, in which nothing polls: each skip would look like hours of being cut off. */
        @Override
        public long elapsedMs() {
            return scheduler.nowMs();
        }

        @Override
        public CompletableFuture<Done> blocking(Runnable work) {
            return machine.loop().blocking(() -> {
                work.run();
                return Done.DONE;
            });
        }

        @Override
        public void close() {}
    }
}
