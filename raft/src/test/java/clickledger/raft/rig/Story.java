package clickledger.raft.rig;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.RaftLeader;
import clickledger.raft.Tuning;
import clickledger.raft.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A group in which a test moves each letter, sync and tick. A letter waits until it is delivered or lost, so a member that a
 * step doesn't name is as good as cut off. {@link Safety} and {@link Manners} watch every step.
 */
public final class Story {
    public static final int ELECTION_TICKS = 10;
    public static final int QUORUM_TICKS = 20;
    public static final int PROBE_TICKS = 4;
    public static final int WINDOW_ENTRIES = 4;

    /** Each append has one entry, so that a story can stop between any two. */
    public static final Tuning TUNING = new Tuning(
            ELECTION_TICKS,
            1,
            ELECTION_TICKS - 2,
            QUORUM_TICKS,
            PROBE_TICKS,
            Log.ENTRY_BYTES,
            (long) WINDOW_ENTRIES * Log.ENTRY_BYTES);

    public static final long UNANSWERED = -2;

    private final List<MemberHost> machines = new ArrayList<>();
    private final List<Letter> mail = new ArrayList<>();
    private final List<Question> questions = new ArrayList<>();
    private final MemberHost.World world = new Watch();
    private final Tuning tuning;
    private final Base founding;
    private final Safety safety;

    public Story(int founders) {
        this(founders, TUNING);
    }

    public Story(int founders, Tuning tuning) {
        this.tuning = tuning;
        List<MemberId> ids = Stream.iterate(1, node -> node + 1)
                .limit(founders)
                .map(node -> new MemberId(node, 1))
                .toList();
        founding = Base.founding(ids);
        safety = new Safety(founding, machines);
        ids.forEach(id -> add(id, founding));
    }

    public MemberHost founder(int node) {
        return machines.get(node - 1);
    }

    /** A new incarnation with an empty log. */
    public MemberHost newcomer(int node) {
        return add(new MemberId(node, 1 + machines.size()), Base.EMPTY);
    }

    // Letters.

    /** What is on its way from one to the other. */
    public List<Message> mail(MemberHost from, MemberHost to) {
        return letters(from, to).stream().map(Letter::message).toList();
    }

    /** Takes out what is on its way, to be lost or delivered later. */
    public List<Letter> intercept(MemberHost from, MemberHost to) {
        List<Letter> taken = letters(from, to);
        mail.removeAll(taken);
        return taken;
    }

    public void loseAllMail() {
        mail.clear();
    }

    public void deliver(List<Letter> letters) {
        letters.forEach(letter -> machines.stream()
                .filter(machine -> machine.id().equals(letter.to()))
                .forEach(machine -> machine.receive(letter)));
    }

    public void deliver(MemberHost from, MemberHost to) {
        deliver(intercept(from, to));
    }

    /** One trip there and back, with a sync at the far end. */
    public void roundTrip(MemberHost from, MemberHost... others) {
        for (MemberHost other : others) {
            deliver(from, other);
            other.sync();
            deliver(other, from);
        }
    }

    /** These sync and talk until nothing is left to do. No time passes. */
    public void settle(MemberHost... side) {
        List<MemberId> ids = ids(side);
        List<Letter> letters;
        do {
            Stream.of(side).forEach(MemberHost::sync);
            letters = mail.stream()
                    .filter(it -> ids.contains(it.from()) && ids.contains(it.to()))
                    .toList();
            mail.removeAll(letters);
            deliver(letters);
        } while (!letters.isEmpty() || Stream.of(side).anyMatch(it -> it.disk().unsyncedWrites() > 0));
    }

    // Time.

    public void tick(int ticks, MemberHost... some) {
        for (int i = 0; i < ticks; i++) {
            Stream.of(some).forEach(MemberHost::tick);
        }
    }

    /** Time passes for these, with heartbeats and a sound network among them. What they send to others is lost. */
    public void run(int ticks, MemberHost... side) {
        List<MemberId> ids = ids(side);
        for (int i = 0; i < ticks; i++) {
            for (MemberHost machine : side) {
                machine.tick();
                machine.tell(RaftLeader::heartbeat);
                settle(side);
            }
            mail.removeIf(letter -> ids.contains(letter.from()));
        }
    }

    /** Runs these until one of them leads with settled voters, and gives it. */
    public MemberHost awaitLeader(MemberHost... side) {
        run(QUORUM_TICKS + 10 * ELECTION_TICKS, side);
        List<MemberHost> leaders = Stream.of(side).filter(MemberHost::leads).toList();
        assertThat(leaders).as("leaders").hasSize(1);
        assertThat(leaders.getFirst().log().hasSettledVoters()).as("settled").isTrue();
        return leaders.getFirst();
    }

    /** Its timer runs out, so that it asks for pre-votes. A leader first finds that it has no quorum. */
    public void timeOut(MemberHost member) {
        member.sync();
        int before = mail.size();
        tickUntil(
                member,
                () -> mail.subList(before, mail.size()).stream()
                        .anyMatch(it -> it.message() instanceof Message.PreVote));
    }

    /** Each has heard no leader for so long that it would grant a pre-vote. All mail is lost meanwhile. */
    public void forgetLeader(MemberHost... members) {
        Stream.of(members).forEach(this::timeOut);
        loseAllMail();
    }

    /** It gets these voters' pre-votes and votes, if they give them. What it sends as a leader is still on its way. */
    public void campaign(MemberHost candidate, MemberHost... voters) {
        forgetLeader(candidate);
        forgetLeader(voters);
        // The first round may only teach it their term.
        for (int round = 0; round < 2; round++) {
            long term = candidate.raft().term();
            timeOut(candidate);
            roundTrip(candidate, voters);
            candidate.sync();
            if (candidate.disk().ballot().term() > term
                    && candidate.id().equals(candidate.disk().ballot().vote())) {
                break;
            }
        }
        roundTrip(candidate, voters);
        if (mail.stream().anyMatch(it -> it.message() instanceof Message.Recheck)) {
            List<Letter> rechecks = Stream.of(voters)
                    .flatMap(voter -> intercept(candidate, voter).stream())
                    .toList();
            deliver(rechecks);
            Stream.of(voters).forEach(voter -> deliver(voter, candidate));
        }
    }

    /** It wins, and these have its whole log and know that it is committed. All other mail is lost. */
    public void elect(MemberHost candidate, MemberHost... voters) {
        campaign(candidate, voters);
        assertThat(candidate.leads()).as("%s leads", candidate).isTrue();
        spread(candidate, voters);
    }

    // Doubt.

    public void putBack(MemberHost member, MemberDisk.Image image) {
        member.crash();
        member.disk().bootFrom(image);
        member.start();
    }

    public void reboot(MemberHost member) {
        putBack(member, member.disk().image());
    }

    /** Time passes for a member in doubt until it asks. */
    public Question question(MemberHost asker) {
        questions.clear();
        tickUntil(asker, () -> !questions.isEmpty());
        return questions.getLast();
    }

    /** Each gets the question, and syncs. A leader answers only once its heartbeats have been. */
    public void answer(Question question, MemberHost... witnesses) {
        for (MemberHost witness : witnesses) {
            if (!witness.equals(question.asker())) {
                List<Long> lost = machines.stream()
                        .map(MemberHost::id)
                        .filter(id -> id.node() == witness.id().node())
                        .map(MemberId::incarnation)
                        .toList();
                witness.call(member -> member.testify(question.inquiry().fence(), lost, question::answer));
                witness.sync();
            }
        }
    }

    /** These answer all its questions, for as long as several surveys take. */
    public void inquire(MemberHost asker, MemberHost... witnesses) {
        questions.clear();
        for (int ticks = 0; ticks < 5 * ELECTION_TICKS && !asker.disk().hasBootMark(); ticks++) {
            asker.tick();
            while (!questions.isEmpty()) {
                answer(questions.removeFirst(), witnesses);
            }
            asker.sync();
        }
    }

    /** Likewise, and that is enough. */
    public void prove(MemberHost asker, MemberHost... witnesses) {
        inquire(asker, witnesses);
        assertThat(asker.disk().hasBootMark()).as("%s is proven", asker).isTrue();
    }

    public void proveByLeader(MemberHost asker, MemberHost leader, MemberHost... followers) {
        answer(question(asker), leader);
        roundTrip(leader, followers);
        prove(asker);
    }

    // Requests.

    public void propose(MemberHost leader, String... texts) {
        for (String text : texts) {
            assertThat(tryPropose(leader, text)).as("%s takes %s", leader, text).isTrue();
        }
    }

    public boolean tryPropose(MemberHost leader, String text) {
        return leader.ask(lead -> lead.propose(new TextCommand(text, 0)));
    }

    /** These get the leader's whole log and its commit index. All other mail is lost. */
    public void spread(MemberHost leader, MemberHost... followers) {
        MemberHost[] side =
                Stream.concat(Stream.of(leader), Stream.of(followers)).toArray(MemberHost[]::new);
        settle(side);
        leader.tell(RaftLeader::heartbeat);
        settle(side);
        loseAllMail();
    }

    public boolean changeVoters(MemberHost leader, MemberHost... voters) {
        return leader.ask(lead -> lead.changeVoters(ids(voters)));
    }

    public void setLearners(MemberHost leader, MemberHost... learners) {
        leader.tell(lead -> lead.setLearners(ids(learners)));
    }

    public boolean transfer(MemberHost leader, MemberHost heir) {
        return leader.ask(lead -> lead.transfer(heir.id()));
    }

    /** Holds {@link #UNANSWERED} until the leader gives the read its index. */
    public AtomicLong read(MemberHost leader) {
        AtomicLong answer = new AtomicLong(UNANSWERED);
        assertThat(leader.ask(lead -> lead.read(safety.beginRead(answer::set))))
                .as("%s takes a read", leader)
                .isTrue();
        return answer;
    }

    // What members hold.

    /** The commands that are in its log and that it knows to be committed. */
    public static List<String> committed(MemberHost member) {
        return commands(member.log(), member.log().commitIndex());
    }

    public static List<String> logged(MemberHost member) {
        return commands(member.log(), member.log().lastIndex());
    }

    public static List<MemberId> ids(MemberHost... members) {
        return Stream.of(members).map(MemberHost::id).toList();
    }

    private static List<String> commands(Log log, long lastIndex) {
        return LongStream.rangeClosed(log.baseIndex() + 1, lastIndex)
                .mapToObj(log::entry)
                .flatMap(entry -> entry instanceof Entry.Command it
                        ? Stream.of(it.payload().toString())
                        : Stream.of())
                .toList();
    }

    private MemberHost add(MemberId id, Base base) {
        MemberHost machine = new MemberHost(id, DurableState.startingAt(base), tuning, world);
        machines.add(machine);
        machine.start();
        return machine;
    }

    private List<Letter> letters(MemberHost from, MemberHost to) {
        return mail.stream()
                .filter(it -> it.from().equals(from.id()) && it.to().equals(to.id()))
                .toList();
    }

    private static void tickUntil(MemberHost member, BooleanSupplier condition) {
        for (int ticks = 0; !condition.getAsBoolean(); ticks++) {
            assertThat(ticks).as("ticks until %s stands", member).isLessThan(20 * ELECTION_TICKS);
            member.tick();
        }
    }

    private final class Watch implements MemberHost.World {
        private final SplittableRandom random = new SplittableRandom(1);

        @Override
        public void sent(MemberHost machine, Letter letter) {
            Manners.check(machine, letter, tuning);
            mail.add(letter);
        }

        @Override
        public void wrote(MemberHost machine, Write write) {}

        @Override
        public int inquired(Question question) {
            questions.add(question);
            return machines.size() - 1;
        }

        @Override
        public void stepped(MemberHost machine) {
            safety.inspect(machine);
        }

        @Override
        public int random(int bound) {
            return random.nextInt(bound);
        }
    }
}
