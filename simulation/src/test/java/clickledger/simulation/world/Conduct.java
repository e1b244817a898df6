package clickledger.simulation.world;

import clickledger.cluster.group.Membership;
import clickledger.cluster.group.OpenedLetter;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.IdentityFiles;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.log.Mark;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Hello;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Voters;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;

/** Holds one run of a node's program to what it has been told. */
final class Conduct {
    /** Marks are saved each second, and one turn is skipped if a save is under way. */
    private static final long MARK_SAVING_MS = 3000;

    /** A leader counts a member as answering for 600 ms. */
    private static final long ANSWERING_MS = 500;

    /** The second damaged file has them all read. One more may have been met before the faults ended. */
    private static final int MAX_STOPS_FOR_DAMAGE = 3;

    /** Asking whether a newcomer serves is too dear for every task. */
    private static final long LOOK_MS = 10;

    private record Heard(long atMs, Map<MarkFile.Key, Mark> marks) {}

    private record Answer(long term, long atMs) {}

    /** What was last seen of a member. */
    private static final class Seen {
        final Map<MemberId, Answer> answers = new HashMap<>();
        Voters voters = Voters.UNKNOWN;
        boolean settled;
        boolean admitted;
        boolean trusted;
        long nextLookMs;
    }

    private final Program program;
    private final SimulatedNode node;
    private final Scheduler scheduler;
    private final Map<Integer, Integer> generations = new HashMap<>();
    private final Map<RaftMember, Seen> members = new HashMap<>();
    private final Map<String, Set<String>> stopsForDamage = new HashMap<>();
    private final ArrayDeque<Heard> unchecked = new ArrayDeque<>();
    private Map<MarkFile.Key, Mark> heard = new HashMap<>();
    private Function<MarkFile.Key, Mark> stored = _ -> Mark.NONE;
    private long lastStopMs;

    Conduct(Program program) {
        this.program = program;
        node = program.node();
        scheduler = program.scheduler();
    }

    void greeted(Hello caller) {
        generations.merge(caller.fromNode(), caller.fromGeneration(), Math::max);
        generations.merge(node.id(), caller.toGeneration(), Math::max);
    }

    /** For a message that has been admitted. Its handler does its work in one task, so the tasks on either side see only that. */
    CompletableFuture<?> receive(Hello caller, Request<?> message, Supplier<CompletableFuture<?>> handler) {
        int from = caller.fromNode();
        scheduler.check(
                node.generation() >= generations.get(node.id())
                        && (caller.fromGeneration() >= generations.get(from) || message instanceof Directory.Unguarded),
                Invariant.REPLACED_MACHINE_IS_IGNORED,
                () -> "node " + node.id() + " serves " + caller + ", and has heard of the generations " + generations);
        if (message instanceof Membership.Invite) {
            CompletableFuture<Boolean> wasReady = CompletableFuture.supplyAsync(this::reportsReady, program.loop());
            CompletableFuture<?> answer = handler.get();
            program.loop()
                    .execute(() -> scheduler.check(
                            !wasReady.join() || reportsReady(),
                            Invariant.MOVES_KEEP_NODES_READY,
                            () -> message + " makes node " + node.id() + " unready"));
            return answer;
        }
        CompletableFuture<?> answer = handler.get();
        List<OpenedLetter> letters = OpenedLetter.allIn(message);
        if (!letters.isEmpty()) {
            program.loop().execute(() -> letters.forEach(letter -> delivered(from, letter)));
        }
        return answer;
    }

    /** Comes after each task of the node's loop. */
    void checkVoters() {
        for (Group group : node.world().groups()) {
            RaftMember member = program.host().member(group.shard()).orElse(null);
            if (member != null) {
                checkVoters(group, member, seen(member));
            }
        }
    }

    /** Comes each second. */
    void checkMarks() {
        stored = IdentityFiles.marks(node.configDisk(), MarkFile.PEERS);
        unchecked.add(new Heard(scheduler.nowMs(), heard));
        heard = new HashMap<>();
        while (node.calmForMs() >= MARK_SAVING_MS
                && !node.isShutOut()
                && scheduler.nowMs() - unchecked.getFirst().atMs() >= MARK_SAVING_MS) {
            unchecked
                    .removeFirst()
                    .marks()
                    .forEach((log, mark) -> scheduler.check(
                            isStored(log, mark),
                            Invariant.MARKS_ARE_STORED,
                            () -> "node " + node.id() + " heard " + mark + " of " + log + ", and holds "
                                    + stored.apply(log)));
        }
    }

    /** Stops count together only if nothing else went wrong between them. */
    void replicaFailed(String shard, Throwable failure) {
        if (node.world().calmForMs() <= scheduler.nowMs() - lastStopMs) {
            stopsForDamage.clear();
        }
        lastStopMs = scheduler.nowMs();
        if (Refusal.unwrap(failure) instanceof DamagedFileException damage) {
            Set<String> files = stopsForDamage.computeIfAbsent(shard, _ -> new HashSet<>());
            files.add(damage.file());
            scheduler.check(
                    files.size() <= MAX_STOPS_FOR_DAMAGE,
                    Invariant.RECOVERY_IS_PROMPT,
                    () -> shard + " on node " + node.id() + " has stopped for each of " + files);
        }
    }

    private void checkVoters(Group group, RaftMember member, Seen seen) {
        if (node.world().trustsEveryDisk() && !seen.trusted) {
            seen.trusted = true;
            program.loop().execute(member::trust);
        }
        Voters voters = member.log().voters();
        boolean changed = !Objects.equals(voters, seen.voters);
        seen.voters = voters;
        if (changed) {
            seen.settled = false;
            node.world().happened(node);
            if (member.leadership().isElected()) {
                checkSwaps(member, seen);
            }
        }
        if (!seen.settled && member.log().hasSettledVoters()) {
            seen.settled = true;
            group.admitted().addAll(voters.current());
        }
        seen.admitted = seen.admitted || group.admitted().contains(member.self());
        if (!seen.admitted && scheduler.nowMs() >= seen.nextLookMs) {
            seen.nextLookMs = scheduler.nowMs() + LOOK_MS;
            scheduler.check(
                    !new SimulatedMember(node, group.shard()).serving(),
                    Invariant.VOTERS_CHANGE_SAFELY,
                    () -> member.self() + " serves " + group.shard() + " under " + voters);
        }
    }

    private void checkSwaps(RaftMember leader, Seen seen) {
        List<MemberId> next = seen.voters.current();
        for (MemberId old : seen.voters.outgoing()) {
            boolean swapped = !next.contains(old) && next.stream().anyMatch(voter -> voter.node() == old.node());
            Answer last = seen.answers.get(old);
            scheduler.check(
                    !swapped
                            || last == null
                            || last.term() != leader.status().term()
                            || scheduler.nowMs() - last.atMs() > ANSWERING_MS,
                    Invariant.VOTERS_CHANGE_SAFELY,
                    () -> leader.shard() + " swaps out " + old + ", which answered at " + last.atMs() + " ms");
        }
    }

    /** A mark that comes without the runs need be taken only within the run that is held. */
    private void delivered(int from, OpenedLetter letter) {
        RaftMember member = program.host().member(letter.shard()).orElse(null);
        if (member == null
                || member.failure().isDone()
                || member.self().incarnation() != letter.to()
                || !member.disk().isVouchedForBy(from)) {
            return;
        }
        MarkFile.Key log = new MarkFile.Key(from, letter.shard(), letter.from());
        if (stored.apply(log).run() == letter.mark().run()) {
            heard.merge(log, letter.mark(), BinaryOperator.maxBy(Comparator.comparingLong(Mark::count)));
        }
        if (letter.message() instanceof Message.Heard answer) {
            seen(member).answers.put(new MemberId(from, letter.from()), new Answer(answer.term(), scheduler.nowMs()));
        }
    }

    /** A late letter of a machine that was put back may come just after its new run's mark, which is lower, was taken. */
    private boolean isStored(MarkFile.Key log, Mark mark) {
        Mark held = stored.apply(log);
        return held.count() >= mark.count()
                || (held.run() != mark.run()
                        && node.world().node(log.node()).promises().wasPutBackUnwitnessed());
    }

    private Seen seen(RaftMember member) {
        return members.computeIfAbsent(member, _ -> new Seen());
    }

    private boolean reportsReady() {
        return program.host().reports().stream().allMatch(ReplicaReport::serving);
    }
}
