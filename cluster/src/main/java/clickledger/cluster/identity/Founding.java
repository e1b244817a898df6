package clickledger.cluster.identity;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which disks found the cluster. An empty disk could be a new cluster's or a replacement, so each founder records one whole
 * list of disks, for good. Those found only if all founders have recorded the same. The first founder draws it up once an
 * operator consents to the disks that answer it together. All but the constructor runs on the loop.
 */
final class Founding {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
    private static final long TIMEOUT_MS = 1000;

    /** While a blank disk waits for the outcome. */
    private static final long URGENT_MS = 100;

    /** While the node only wants to pass the outcome on. */
    private static final long IDLE_MS = 5000;

    private final NodeLoop loop;
    private final Transport transport;
    private final Directory directory;
    private final Disk config;
    private final List<Integer> founders;
    private final MemberId disk;
    private final RestoredShards restored;
    private final boolean unasked;
    private final Map<Integer, FirstDisks> answers = new HashMap<>();

    /** The first disk of each founder that has answered its last call. */
    private final Map<Integer, MemberId> offered = new TreeMap<>();

    private final CompletableFuture<Optional<FirstDisks>> outcome = new CompletableFuture<>();
    private FirstDisks known;
    private FirstDisks stored;
    private CompletableFuture<?> saving = CompletableFuture.completedFuture(Done.DONE);
    private boolean closed;

    /** It is answered once the answer is durable. Nobody reads the caller's disk any more. */
    @Format("disks.introduce")
    record Introduce(List<MemberId> ownFirstDisk) implements Request<FirstDisks> {}

    /** @param mayBeFirst whether nothing on this machine shows that the node had another disk before */
    Founding(
            Machine machine,
            Transport transport,
            Directory directory,
            List<Integer> founders,
            MemberId disk,
            RestoredShards restored,
            boolean mayBeFirst)
            throws IOException {
        this.transport = transport;
        this.directory = directory;
        this.founders = founders;
        this.disk = disk;
        this.restored = restored;
        loop = machine.loop();
        config = machine.config();
        unasked = machine.foundsUnasked();
        Optional<FirstDisks> found = FirstDisks.read(config);
        FirstDisks own =
                new FirstDisks(mayBeFirst && founders.contains(disk.node()) ? List.of(disk) : List.of(), false);
        // A list that is not whole binds no one.
        boolean mayOfferAnew = !own.disks().isEmpty();
        known = found.filter(list -> isWhole(list) || !mayOfferAnew).orElse(own);
        if (found.isEmpty()) {
            known.write(config);
        }
        stored = known;
        known.of(disk.node()).ifPresent(first -> offered.put(disk.node(), first));
    }

    /** Completes with the founders' disks if this disk is one of them, and with nothing once it is clear that it isn't. */
    CompletableFuture<Optional<FirstDisks>> outcome() {
        return outcome;
    }

    FirstDisks known() {
        return known;
    }

    CompletableFuture<Boolean> differsAt(int node, long timeoutMs) {
        return loop.adopt(transport.call(node, new Introduce(List.of()), timeoutMs))
                .thenApply(answer -> known.agreed() && answer.agreed() && contradicts(answer));
    }

    void serve() {
        transport.serve(FoundingState.Read.class, (_, _) -> CompletableFuture.supplyAsync(this::state, loop));
        transport.serve(
                FoundingState.Consent.class,
                (_, consent) -> CompletableFuture.supplyAsync(() -> isWhole(known), loop)
                        .thenCompose(drawnUp ->
                                drawnUp ? CompletableFuture.completedFuture(Done.DONE) : restored.requireMost())
                        .thenApplyAsync(_ -> consent(consent.disks()), loop));
        restored.serve();
        transport.serve(
                Introduce.class,
                (_, introduce) -> CompletableFuture.completedFuture(introduce).thenComposeAsync(_ -> save(), loop));
    }

    void start() {
        if (!isWhole(known) && isKnownAsFirst(known)) {
            LOG.info(
                    "this node knows of no founding yet. If the cluster is new, start all its nodes and run: clickledger found");
        }
        if (unasked && founders.equals(List.of(disk.node())) && !isWhole(known) && isKnownAsFirst(known)) {
            drawUp(offered);
        }
        askAll();
    }

    private void askAll() {
        if (closed) {
            return;
        }
        review();
        if (!stored.agreed()) {
            Introduce introduce = new Introduce(known.of(disk.node()).stream().toList());
            Map<Integer, MemberId> round = new TreeMap<>();
            known.of(disk.node()).ifPresent(own -> round.put(disk.node(), own));
            for (Member member : directory.members()) {
                if (member.id() != disk.node()) {
                    Futures.mayBeRefused(loop.adopt(transport.call(member.id(), introduce, TIMEOUT_MS))
                            .whenComplete((_, failure) -> {
                                if (failure != null) {
                                    offered.remove(member.id());
                                }
                            })
                            .thenAccept(answer -> heard(member.id(), answer, round)));
                }
            }
            loop.schedule(outcome.isDone() ? IDLE_MS : URGENT_MS, this::askAll);
        }
    }

    /** Completes once it writes nothing any more. */
    CompletableFuture<?> close() {
        closed = true;
        return saving;
    }

    /** @param round the first disks that the founders have named as theirs, when asked together with this node */
    private void heard(int node, FirstDisks answer, Map<Integer, MemberId> round) {
        if (founders.contains(node)) {
            answer.of(node).ifPresent(first -> {
                round.put(node, first);
                offered.put(node, first);
            });
        }
        if (answer.agreed() ? !known.agreed() : isWhole(answer) && !isWhole(known)) {
            known = answer;
        } else if (unasked
                && !isWhole(known)
                && round.size() == founders.size()
                && disk.node() == founders.getFirst()) {
            drawUp(round);
        }
        if (!answer.equals(answers.put(node, answer)) && !known.agreed() && contradicts(answer)) {
            LOG.warn(
                    "node {} knows the first disks {}, and this node {}. If the cluster has never served, create it anew",
                    node,
                    answer.disks(),
                    known.disks());
        }
        review();
    }

    private FoundingState state() {
        if (isWhole(known)) {
            return new FoundingState(stored.agreed(), names(known.disks()), List.of());
        }
        List<Integer> absent =
                founders.stream().filter(node -> !offered.containsKey(node)).toList();
        boolean mayDrawUp = absent.isEmpty() && disk.node() == founders.getFirst();
        return new FoundingState(false, mayDrawUp ? names(offered.values()) : List.of(), absent);
    }

    private FoundingState consent(List<String> disks) {
        if (disks.isEmpty() || !disks.equals(state().disks())) {
            throw new Refusal(Refusal.Code.CONFLICT, "these are not the disks that node " + disk.node() + " names now");
        }
        if (!isWhole(known)) {
            drawUp(offered);
            review();
        }
        return state();
    }

    private static List<String> names(Collection<MemberId> disks) {
        return disks.stream()
                .map(first -> first.node() + ":" + HexFormat.of().toHexDigits(first.incarnation()))
                .toList();
    }

    /** A lone founder has nobody to agree with. */
    private void drawUp(Map<Integer, MemberId> disks) {
        known = new FirstDisks(List.copyOf(disks.values()), founders.size() == 1);
    }

    private boolean contradicts(FirstDisks answer) {
        return isWhole(answer) && !answer.disks().equals(known.disks());
    }

    /** A node's own disk alone is only its offer. */
    private boolean isWhole(FirstDisks list) {
        return list.agreed() || (founders.size() > 1 && list.disks().size() == founders.size());
    }

    private void review() {
        if (isWhole(known)
                && founders.stream()
                        .allMatch(node ->
                                node == disk.node() ? isKnownAsFirst(known) : known.equals(answers.get(node)))) {
            known = new FirstDisks(known.disks(), true);
        }
        // A list that is not whole may yet be replaced.
        if (!isKnownAsFirst(known)
                || (!known.agreed()
                        && answers.values().stream().anyMatch(answer -> isWhole(answer) && !isKnownAsFirst(answer)))) {
            outcome.complete(Optional.empty());
        }
        Futures.whenDone(save(), (durable, failure) -> {
            if (failure != null) {
                LOG.warn("cannot record the first disks: {}", failure.toString());
            } else if (durable.agreed()) {
                outcome.complete(Optional.of(durable).filter(this::isKnownAsFirst));
            }
        });
    }

    private boolean isKnownAsFirst(FirstDisks list) {
        return list.disks().contains(disk);
    }

    /** Gives what is durable, which includes all that was known at the call. */
    private CompletableFuture<FirstDisks> save() {
        CompletableFuture<FirstDisks> saved = saving.thenCompose(_ -> {
            FirstDisks next = known;
            if (closed || next.equals(stored)) {
                return CompletableFuture.completedFuture(stored);
            }
            return loop.blocking(() -> {
                        next.write(config);
                        return next;
                    })
                    .thenApply(written -> stored = written);
        });
        saving = saved.handle((_, _) -> Done.DONE);
        return saved;
    }
}
