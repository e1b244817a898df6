// The rules of ../decisions/preventing-forks.md, and each simpler reading of them. Java 25.
//   java Doubt.java seeds COUNT VOTERS,... [READING+READING ...]     seeded schedules; RULES is no reading, the default is each
//   java Doubt.java trace SEED VOTERS READING+READING                one schedule, step by step
//   java Doubt.java stories                                          the schedules that seeds miss, with and without their reading
//   java -Xmx12g Doubt.java all TERMS VOTERS [READING+READING ...]   every state of a coarser model
// The marks that peers hold are left out, since they may be lost or away. What they cause is in: a log may be set aside at any time.
import java.util.*;
import java.util.stream.*;

public final class Doubt {
    enum Reading {
        /** Today's voting. */
        NO_DOUBT, NO_FLOOR,
        /** The survey has one pass, and raises nobody's term. */
        NO_FENCE,
        /** A candidate leads as soon as it has the votes. */
        NO_SECOND_ROUND,
        /** The second round takes an answer from another run than the vote's. */
        ANY_RUN,
        /** The surveyor counts itself toward the majority. */
        NO_SPARE,
        UNCONFIRMED_LEADER, FLOOR_AT_COMMIT,
        /** It takes the term, but may still vote in it. No search faults this: the floor and the second round cover it. */
        VOTE_STAYS_FREE,
        ANSWER_BEFORE_SYNC,
        /** The boot mark is written when the floor is set, not when it is reached. */
        MARK_AT_FLOOR,
        /** A floor, or an operator's word, is kept in the data folder and believed at the next start. */
        PROOF_ON_DISK,
        FLOOR_FIXED, ANSWER_WITH_FLOOR, DOUBTED_SILENT,
        /** The survey goes by the voters of the surveyor's log. */
        OWN_VOTERS,
        /** Of a joint change, only the outgoing voters are surveyed. */
        ONE_LIST,
        ONLY_VOTERS_DOUBT, HEARTBEAT_COMMITS,
        /** The boot id is kept with the configuration, and there is no third folder. */
        BOOT_ID_ONLY,
        /** To hear all voters is not enough. */
        MAJORITY_ONLY,
        /** Nobody answers for a log that was lost or set aside. */
        NO_STAND_IN,
        /** A removed replica's node answers with an empty log. */
        DELETED_COUNTS,
        /** A boot mark proves every disk that descends from the one that it marked, also by runs on another host. */
        MARK_OF_ANY_RUN,
        /** A host that a node has left keeps its mark for good. Under the rules, no node returns to the disk that it left there before that has ended. */
        MARK_LASTS,
        /** An operator's word ends whatever doubt it finds on arrival. */
        WORD_FOR_ANY_RUN,
        /** The consent to go on without lost disks holds for later losses too. */
        CONSENT_STAYS,
        /** Outside the guarantee: the next machine may be put back once the last has a floor. */
        OVERLAP
    }

    static final class Broken extends RuntimeException { Broken(String what) { super(what, null, false, false); } }
    static boolean in(int set, int member) { return (set >> member & 1) != 0; }
    static boolean most(int of, int set) { return 2 * Integer.bitCount(of & set) > Integer.bitCount(of); }

    /** A log is its last entry. */
    static final class Log {
        static final Log EMPTY = new Log(null, 0, 0, 0);
        final Log parent; final int term, voters, outgoing, length;
        Log(Log parent, int term, int voters, int outgoing) {
            this.parent = parent; this.term = term; this.voters = voters; this.outgoing = outgoing;
            length = parent == null ? 0 : parent.length + 1;
        }
        Log first(int count) { Log log = this; while (log.length > count) log = log.parent; return log; }
        boolean holds(Log other) { return first(other.length) == other; }
        boolean isBelow(Log other) { return term < other.term || term == other.term && length < other.length; }
        boolean names(int member) { return in(voters | outgoing, member); }
        boolean isQuorum(int set) { return most(voters, set) && (outgoing == 0 || most(outgoing, set)); }
        Log lastChange() { return parent != null && parent.voters == voters && parent.outgoing == outgoing ? parent.lastChange() : this; }
        public String toString() { return length + "@" + term + names(voters, "{") + (outgoing == 0 ? "" : names(outgoing, "+{")); }
        static String names(int set, String open) { return IntStream.range(0, 16).filter(i -> in(set, i)).mapToObj(i -> "" + (char) ('A' + i)).collect(Collectors.joining("", open, "}")); }
    }

    // Seeded schedules. Letters are lost, repeated and delayed past any fault. An append carries all of a log up to some entry.

    enum Kind { VOTE, VOTED, STILL, STILL_SO, APPEND, APPENDED, HEARTBEAT, HEARD, ASK_LEADER, LEADER_SAYS, SURVEY, REMAINS, WORD }
    enum Role { FOLLOWER, CANDIDATE, WINNER, LEADER }
    record Letter(Kind kind, Run.Member from, Run.Member to, int run, int term, Log log, int number, int extra) {
        public String toString() { return to + " gets " + kind + " from " + from + " (run " + run + "): term " + term + (log == null ? "" : ", " + log) + ", #" + number; }
    }
    /** Both folders. Only simpler readings use the last two. */
    record Disk(int term, int vote, Log log, Log floor, int provenInBoot) {}

    static final class Run {
        final Set<Reading> readings; final SplittableRandom random; final boolean loud;
        final List<Member> members = new ArrayList<>();
        record Due(int at, Letter letter) {}
        final PriorityQueue<Due> mail = new PriorityQueue<>((a, b) -> a.at - b.at);
        final Set<Integer> termsLed = new HashSet<>();
        final List<Log> commits = new ArrayList<>();
        final int size; final double loss, late; final int lateSteps;
        Log committed;
        /** The one member that has forgotten something, and has not made up for it. No rule may read this. */
        Member forgetful;
        int now, ids, apart, apartUntil; boolean calm, demanded;
        /** In most seeds, each step reaches some members at once and the others late, and a machine is put back just after a promise. */
        final boolean staged; int near; Member promiser;
        /** In a story, the letters that wait until a step names them. */
        List<Letter> held;

        Run(long seed, int size, Set<Reading> readings, boolean loud) {
            this.readings = readings; this.loud = loud; this.size = size;
            random = new SplittableRandom(seed);
            loss = pick(0, 5, 20) / 100.0; late = pick(0, 10, 25, 40) / 100.0; lateSteps = pick(10, 30, 100);
            staged = chance(0.8);
            committed = new Log(Log.EMPTY, 0, (1 << size) - 1, 0);
            for (int i = 0; i < size; i++) new Member(committed);
        }
        boolean has(Reading reading) { return readings.contains(reading); }
        int pick(int... values) { return values[random.nextInt(values.length)]; }
        boolean chance(double p) { return random.nextDouble() < p; }
        void say(Object who, String what) { if (loud) System.out.println(now + " " + who + " " + what); }

        final class Member {
            final int id = members.size(), bit = 1 << id;
            final List<Disk> images = new ArrayList<>();
            Disk disk; int term, vote = -1; Log log;
            boolean up = true, lost, deleted, bootMark = true, proven = true;
            int boot = ++ids, run = ++ids;
            /** The log that its node has lost, until this one has taken its place. */
            Member standsFor;
            /** What the host that it last left has marked, and the number of its images by then. */
            Disk left; int imagesAtLeaving;
            /** The logs that an operator has given up. */
            int givenUp;
            Role role = Role.FOLLOWER;
            int votes, still, commit, round;
            final int[] voteRun = new int[12], match = new int[12], heardRound = new int[12];
            final List<Letter> questions = new ArrayList<>();
            /** Null while it has none. The fence is 0 until the first pass has ended. */
            Log floor, latest; int fence, question, leaderQuestion, heard, excused, highest;

            Member(Log first) { log = first; members.add(this); sync(); }
            public String toString() { return "" + (char) ('A' + id); }
            boolean runs() { return up && !lost && !deleted; }
            boolean takesPart() { return proven || floor != null; }
            boolean allows(Log candidate) { return floor == null || !candidate.isBelow(floor); }

            void sync() {
                if (floor != null && !log.isBelow(floor)) {
                    say(this, "is proven");
                    floor = null; proven = bootMark = true; question = leaderQuestion = 0;
                    if (forgetful == this && standsFor == null) forgetful = null;
                }
                Disk next = new Disk(term, vote, log, has(Reading.PROOF_ON_DISK) ? floor : null, has(Reading.BOOT_ID_ONLY) && proven ? boot : 0);
                if (!next.equals(disk)) images.add(disk = next);
            }

            void start() {
                term = disk.term; vote = disk.vote; log = disk.log; floor = disk.floor;
                run = ++ids; role = Role.FOLLOWER; commit = fence = question = leaderQuestion = 0;
                proven = has(Reading.BOOT_ID_ONLY) ? disk.provenInBoot == boot : bootMark;
                if (has(Reading.NO_DOUBT) || has(Reading.ONLY_VOTERS_DOUBT) && !log.names(id)) proven = true;
            }

            void send(Kind kind, Member to, int term, Log log, int number, int extra) {
                Letter letter = new Letter(kind, this, to, run, term, log, number, extra);
                if (held != null) { if (in(near, to.id)) mail.add(new Due(now, letter)); else held.add(letter); return; }
                if (calm || staged && in(near, to.id)) { mail.add(new Due(now, letter)); return; }
                if (staged) { if (chance(0.6)) mail.add(new Due(now + 1 + random.nextInt(lateSteps / 2), letter)); return; }
                if (chance(loss)) return;
                do mail.add(new Due(now + (chance(late) ? random.nextInt(lateSteps) : 0), letter)); while (chance(0.05));
            }
            void tell(int set, Kind kind, int term, Log log, int number) {
                for (Member other : members) if (other != this && in(set, other.id)) send(kind, other, term, log, number, 0);
            }
            void enter(int next) { if (next > term) { term = next; vote = -1; role = Role.FOLLOWER; } }

            // Proofs.

            void askLeader() { if (!proven) tell(-1, Kind.ASK_LEADER, 0, null, leaderQuestion = ++ids); }

            void survey() {
                if (proven) return;
                heard = excused = 0; highest = term; latest = log;
                tell(-1, Kind.SURVEY, fence, null, question = ++ids);
            }

            boolean hasHeardEnoughOf(int list) {
                return most(list, has(Reading.NO_SPARE) ? heard | bit : heard) || !has(Reading.MAJORITY_ONLY) && (list & ~(heard | excused | bit)) == 0;
            }

            void endPass() {
                if (proven || question == 0) return;
                Log by = has(Reading.OWN_VOTERS) && log.voters != 0 ? log : latest;
                boolean enough = has(Reading.ONE_LIST) && by.outgoing != 0 ? hasHeardEnoughOf(by.outgoing)
                        : by.voters != 0 && hasHeardEnoughOf(by.voters) && (by.outgoing == 0 || hasHeardEnoughOf(by.outgoing));
                if (!enough) return;
                question = 0;
                if (fence == 0 && !has(Reading.NO_FENCE)) { fence = highest + 1; survey(); }
                else setFloor(Math.max(highest, fence), latest);
            }

            void setFloor(int ofTerm, Log end) {
                if (floor != null && has(Reading.FLOOR_FIXED)) return;
                if (loud) say(this, "takes term " + ofTerm + " and the floor " + end);
                enter(ofTerm);
                if (!has(Reading.VOTE_STAYS_FREE)) vote = id;
                floor = has(Reading.NO_FLOOR) ? Log.EMPTY : end;
                if (has(Reading.MARK_AT_FLOOR)) bootMark = true;
                if (has(Reading.OVERLAP) && forgetful == this && standsFor == null) forgetful = null;
                sync();
            }

            void answerQuestions() {
                questions.removeIf(asked -> {
                    int following = bit;
                    for (Member other : members) if (heardRound[other.id] >= asked.extra) following |= other.bit;
                    if (!log.isQuorum(following) && !has(Reading.UNCONFIRMED_LEADER)) return false;
                    send(Kind.LEADER_SAYS, asked.from, term, has(Reading.FLOOR_AT_COMMIT) ? log.first(commit) : log, asked.number, 0);
                    return true;
                });
            }

            /** With consent, it goes on without logs that are no more at hand. Giving up any other is the harm. */
            void revive() {
                int missing = members.stream().filter(other -> other.lost && log.names(other.id)).mapToInt(other -> other.bit).sum();
                if (givenUp == 0 || log.isQuorum(~missing)) return;
                if ((missing & ~givenUp) != 0 && !has(Reading.CONSENT_STAYS)) return;
                enter(members.stream().mapToInt(other -> other.term).max().orElseThrow() + 1);
                log = new Log(log, term, members.stream().filter(Member::runs).mapToInt(other -> other.bit).sum(), 0);
                sync();
            }

            // Raft.

            void stand() {
                if (!takesPart() || !allows(log) || log.voters == 0 || role == Role.LEADER) return;
                int next = term + 1 + (held == null ? pick(0, 0, 1, 6) : 0);
                if (loud) say(this, "stands in term " + next + " with " + log);
                enter(next); vote = id; sync();
                role = Role.CANDIDATE; votes = still = bit;
                tell(log.voters | log.outgoing, Kind.VOTE, term, log, 0);
                countVotes();
            }

            void countVotes() {
                if (!log.isQuorum(votes)) return;
                if (has(Reading.NO_SECOND_ROUND) || Integer.bitCount(votes & ~bit) <= 1) lead();
                else { role = Role.WINNER; tell(votes, Kind.STILL, term, null, 0); }
            }

            void lead() {
                if (loud) say(this, "leads term " + term);
                if (!termsLed.add(term)) throw new Broken("two leaders");
                role = Role.LEADER; round = 0; questions.clear(); Arrays.fill(match, 0); Arrays.fill(heardRound, 0);
                for (Log entry : commits) if (entry.term < term && !log.holds(entry)) throw new Broken("lost entry");
                append(log.voters, log.outgoing);
            }

            /** The leader's own copy is synced later. */
            void append(int voters, int outgoing) {
                log = new Log(log, term, voters, outgoing);
                if (loud) say(this, "appends " + log);
                tell(-1, Kind.APPEND, term, log, 0);
            }

            void heartbeat() {
                round++;
                for (Member other : members) if (other != this) send(Kind.HEARTBEAT, other, term, null, round, Math.min(commit, match[other.id]));
            }

            void advance() {
                match[id] = disk.log.length;
                for (Log entry = log; entry.length > commit && entry.term == term; entry = entry.parent) {
                    int holders = 0;
                    for (Member other : members) if (match[other.id] >= entry.length) holders |= other.bit;
                    if (!log.isQuorum(holders)) continue;
                    if (loud) say(this, "commits " + entry + " by " + Log.names(holders, "{"));
                    if (entry.holds(committed)) committed = entry;
                    else if (!committed.holds(entry)) throw new Broken("lost entry");
                    for (Member other : members) if (other.role == Role.LEADER && other.term > term && !other.log.holds(entry)) throw new Broken("lost entry");
                    commits.add(entry); commit = entry.length;
                    if (log.lastChange().length > commit) return;
                    if (log.outgoing != 0) append(log.voters, 0);
                    else if (!log.names(id)) role = Role.FOLLOWER;
                    return;
                }
            }

            void receive(Letter letter) {
                Member from = letter.from;
                if (up && deleted && letter.kind == Kind.SURVEY && has(Reading.DELETED_COUNTS)) send(Kind.REMAINS, from, letter.term, Log.EMPTY, letter.number, 0);
                if (!runs()) return;
                if (loud) System.out.println(now + "     " + letter);
                switch (letter.kind) {
                    case SURVEY -> {
                        if (!takesPart() && has(Reading.DOUBTED_SILENT)) return;
                        enter(letter.term);
                        if (!has(Reading.ANSWER_BEFORE_SYNC)) sync();
                        send(Kind.REMAINS, from, term, has(Reading.ANSWER_WITH_FLOOR) && !allows(log) ? floor : log, letter.number, standsFor == null || has(Reading.NO_STAND_IN) ? 0 : standsFor.bit);
                    }
                    case REMAINS -> {
                        if (letter.number != question) return;
                        heard |= from.bit; excused |= letter.extra; highest = Math.max(highest, letter.term);
                        if (latest.isBelow(letter.log)) latest = letter.log;
                        if (held != null || !calm && chance(0.8)) endPass();
                    }
                    case ASK_LEADER -> {
                        if (role != Role.LEADER) return;
                        heartbeat();
                        questions.add(new Letter(letter.kind, from, this, 0, 0, null, letter.number, round));
                        answerQuestions();
                    }
                    case WORD -> { if (!proven && (letter.run == run || has(Reading.WORD_FOR_ANY_RUN))) { floor = Log.EMPTY; sync(); } }
                    case LEADER_SAYS -> { if (letter.number == leaderQuestion) { leaderQuestion = 0; setFloor(letter.term, letter.log); } }
                    default -> { if (takesPart() && letter.term >= term) { enter(letter.term); raft(letter, from); } }
                }
            }

            void raft(Letter letter, Member from) {
                switch (letter.kind) {
                    case VOTE -> {
                        if (vote >= 0 && vote != from.id || letter.log.isBelow(log) || !allows(letter.log)) return;
                        vote = from.id; sync();
                        send(Kind.VOTED, from, term, null, 0, 0); promiser = this;
                    }
                    case VOTED -> { if (role == Role.CANDIDATE) { votes |= from.bit; voteRun[from.id] = letter.run; countVotes(); } }
                    case STILL -> send(Kind.STILL_SO, from, term, null, 0, 0);
                    case STILL_SO -> {
                        if (role != Role.WINNER || letter.run != voteRun[from.id] && !has(Reading.ANY_RUN)) return;
                        if (log.isQuorum(still |= from.bit)) lead();
                    }
                    case APPEND -> {
                        role = Role.FOLLOWER;
                        if (!log.holds(letter.log)) log = letter.log;
                        sync();
                        send(Kind.APPENDED, from, term, letter.log, 0, 0); promiser = this;
                    }
                    case APPENDED -> { if (role == Role.LEADER) { match[from.id] = Math.max(match[from.id], letter.log.length); advance(); } }
                    case HEARTBEAT -> {
                        role = Role.FOLLOWER;
                        if ((floor == null || has(Reading.HEARTBEAT_COMMITS)) && letter.extra <= log.length) {
                            commit = Math.max(commit, letter.extra);
                            if (!committed.holds(log.first(commit))) throw new Broken("wrong entry applied");
                        }
                        send(Kind.HEARD, from, term, null, letter.number, 0);
                    }
                    case HEARD -> { if (role == Role.LEADER) { heardRound[from.id] = Math.max(heardRound[from.id], letter.number); answerQuestions(); } }
                    default -> throw new AssertionError();
                }
            }

            /** Swaps a lost log for its successor, or names any other voters. It never leaves one alone. */
            void changeVoters() {
                if (log.outgoing != 0 || log.first(commit).term != term || log.lastChange().length > commit) return;
                int next = log.voters, fit = 0;
                for (Member other : members) if (in(next, other.id) || match[other.id] >= log.lastChange().length) fit |= other.bit;
                for (Member other : members) if (other.standsFor != null && in(fit, other.id)) next = next & ~other.standsFor.bit | other.bit;
                if (next == log.voters) {
                    int wanted = Math.max(2, size + pick(0, 0, 0, 0, -1, 1, 2, -2));
                    for (next = fit; Integer.bitCount(next) > wanted; ) next &= ~(1 << random.nextInt(members.size()));
                }
                if (next != log.voters) append(next, log.voters);
            }
        }

        enum Step { STAND, PROPOSE, RESEND, HEARTBEAT, SYNC, ASK_LEADER, SURVEY, KILL, REBOOT, POWER_CUT, PUT_BACK, LOSE_LOG, WORD, PARTITION, CHANGE, DELETE, MOVE, MOVE_BACK }

        /** Each seed has its own mix of steps, and leaves some out. */
        void play() {
            int moves = size == 1 ? 0 : pick(0, 1);
            int[] weights = {pick(2, 6, 20), pick(5, 20), pick(2, 10), pick(0, 5), pick(1, 10, 30), pick(0, 10, 30), pick(2, 10, 30), pick(0, 2, 10),
                pick(0, 0, 3), pick(0, 0, 1), size == 1 ? 0 : pick(3, 10, 25), size < 3 ? 0 : pick(0, 0, 0, 1), pick(0, 0, 2), pick(0, 3, 10), 12 * moves, moves * pick(0, 8),
                pick(0, 0, 5), size == 1 ? 0 : pick(0, 10)};
            for (int i = moves * pick(1, 2, 3); i > 0; i--) new Member(Log.EMPTY);
            int total = Arrays.stream(weights).sum();
            for (int steps = pick(20, 50, 150); now < steps; now++) {
                near = chance(0.8) ? -1 : random.nextInt();
                deliver();
                drawNear();
                int step = 0;
                for (int draw = random.nextInt(total); (draw -= weights[step]) >= 0; ) step++;
                take(Step.values()[step]);
                deliver();
            }
            demandProgress();
        }

        void drawNear() { near = pick(-1, ~(1 << random.nextInt(members.size())), random.nextInt() | random.nextInt(), random.nextInt(), 1 << random.nextInt(members.size())); }

        void deliver() {
            while (!mail.isEmpty() && (calm || mail.peek().at <= now)) {
                Letter letter = mail.poll().letter;
                if (calm || staged || now >= apartUntil || in(apart, letter.from.id) == in(apart, letter.to.id)) letter.to.receive(letter);
                else if (chance(0.5)) mail.add(new Due(apartUntil + random.nextInt(lateSteps), letter));
            }
        }

        Member any(java.util.function.Predicate<Member> test) {
            Member chosen = null; int seen = 0;
            for (Member each : members) if (each.runs() && test.test(each) && random.nextInt(++seen) == 0) chosen = each;
            return chosen;
        }

        void reboot(Member m) { m.boot = ++ids; m.bootMark = false; m.start(); }

        void move(Member m) { m.left = m.bootMark ? m.disk : null; m.imagesAtLeaving = m.images.size(); reboot(m); }

        /** It starts on the host that it left, from the disk that it had there or from a later image. */
        void moveBack(Member m, Disk image) {
            m.disk = image;
            m.bootMark = has(image == m.left ? Reading.MARK_LASTS : Reading.MARK_OF_ANY_RUN);
            m.left = null; m.boot = ++ids; forgetful = m; m.start();
        }

        void take(Step step) {
            Member m = any(each -> switch (step) {
                case PROPOSE, RESEND, HEARTBEAT, CHANGE -> each.role == Role.LEADER;
                case SYNC -> each.log != each.disk.log || each.term != each.disk.term;
                case ASK_LEADER, SURVEY -> !each.proven;
                case WORD -> !each.proven && each != forgetful && !has(Reading.OVERLAP);
                case PUT_BACK -> forgetful == null || forgetful == each;
                case MOVE_BACK -> (forgetful == null || forgetful == each) && each.left != null;
                case LOSE_LOG -> (forgetful == null || forgetful == each) && each.standsFor == null && members.size() < 12;
                case DELETE -> each != forgetful && !committed.names(each.id) && each.images.stream().anyMatch(image -> image.log.names(each.id))
                        && members.stream().allMatch(other -> committed.holds(other.log.lastChange()));
                default -> true;
            });
            if (m == null) return;
            if (staged && step == Step.PUT_BACK && forgetful == null && promiser != null && promiser.runs() && chance(0.7)) m = promiser;
            near |= m.bit;
            say(m, step.name());
            switch (step) {
                case STAND -> m.stand();
                case PROPOSE -> m.append(m.log.voters, m.log.outgoing);
                case RESEND -> m.tell(-1, Kind.APPEND, m.term, m.log.first(Math.max(1, m.log.length - pick(0, 0, 1, 3))), 0);
                case HEARTBEAT -> m.heartbeat();
                case SYNC -> { m.sync(); if (m.role == Role.LEADER) m.advance(); }
                case ASK_LEADER -> m.askLeader();
                case SURVEY -> { int pass = m.question; m.endPass(); if (m.question == 0 || m.question == pass) m.survey(); }
                case KILL -> m.start();
                case REBOOT -> reboot(m);
                case POWER_CUT -> members.forEach(this::reboot);
                case PUT_BACK -> {
                    // Any image, also of a past that an earlier one has undone. One in four copies both folders back with no reboot.
                    int count = m.images.size();
                    m.disk = m.images.get(count - 1 - random.nextInt(Math.min(count, pick(2, 4, count))));
                    if (loud) say(m, "has " + m.disk);
                    forgetful = m; m.bootMark = false;
                    if (chance(0.75)) reboot(m); else m.start();
                    if (staged && chance(0.8)) { near = ~(1 << random.nextInt(members.size())) | m.bit; if (chance(0.6)) m.survey(); else m.askLeader(); }
                }
                case LOSE_LOG -> { m.lost = true; m.role = Role.FOLLOWER; (forgetful = new Member(Log.EMPTY)).standsFor = m; }
                case WORD -> mail.add(new Due(now + pick(0, 0, 5, 30), new Letter(Kind.WORD, m, m, m.run, 0, null, 0, 0)));
                case MOVE -> move(m);
                case MOVE_BACK -> { int at = random.nextInt(m.imagesAtLeaving - 1, m.images.size()); moveBack(m, at < m.imagesAtLeaving ? m.left : m.images.get(at)); }
                case PARTITION -> { apart = random.nextInt(1 << 12) & random.nextInt(1 << 12) | m.bit; apartUntil = now + random.nextInt(40); }
                case CHANGE -> m.changeVoters();
                case DELETE -> { m.deleted = true; m.role = Role.FOLLOWER; for (Member other : members) other.match[m.id] = 0; }
            }
            if (forgetful != null && forgetful.standsFor != null) {
                Log known = forgetful.log.first(forgetful.commit);
                if (forgetful.proven && known.names(forgetful.id) && !known.names(forgetful.standsFor.id)) { forgetful.standsFor = null; forgetful = null; }
            }
        }

        /** A step is a member, a verb, and the others that its letters reach. A kind of letter and a sender release what was held. */
        void tell(String story) {
            held = new ArrayList<>();
            for (String step : story.split("; ")) {
                String[] words = (step + " -").split(" ");
                Member m = members.get(words[0].charAt(0) - 'A');
                int named = words[2].chars().filter(Character::isLetter).map(name -> 1 << name - 'A').sum();
                near = named | m.bit;
                switch (words[1]) {
                    case "stands" -> m.stand();
                    case "appends" -> { if (m.role == Role.LEADER) m.append(m.log.voters, 0); }
                    case "leaves" -> m.append(m.log.voters & ~m.bit, m.log.voters);
                    case "syncs" -> { m.sync(); if (m.role == Role.LEADER) m.advance(); }
                    case "restarts" -> m.start();
                    case "is-imaged" -> { m.images.clear(); m.images.add(m.disk); }
                    case "is-put-back" -> { m.disk = m.images.getFirst(); reboot(m); }
                    case "moves" -> move(m);
                    case "moves-back" -> moveBack(m, m.images.getFirst());
                    case "is-vouched-for" -> held.add(new Letter(Kind.WORD, m, m, m.run, 0, null, 0, 0));
                    case "starts-empty" -> { m.lost = true; m.role = Role.FOLLOWER; new Member(Log.EMPTY).standsFor = m; }
                    case "gives-up" -> m.givenUp = named;
                    case "revives" -> m.revive();
                    case "surveys" -> m.survey();
                    case "asks" -> m.askLeader();
                    default -> held.stream().filter(l -> l.to == m && in(named, l.from.id) && l.kind == Kind.valueOf(words[1])).toList().forEach(m::receive);
                }
                deliver();
            }
        }

        /** Some members die for good, and the faults end. If those left are enough, they must commit with no operator. */
        void demandProgress() {
            for (int i = random.nextInt(size / 2 + 1); i > 0; i--) { Member m = any(_ -> true); if (m != null) { m.up = false; m.role = Role.FOLLOWER; say(m, "dies"); } }
            if (chance(0.5)) mail.clear();
            calm = true;
            deliver();
            int up = 0, proven = 0, excused = 0; Log latest = Log.EMPTY;
            for (Member m : members) if (m.runs()) {
                up |= m.bit; proven |= m.proven ? m.bit : 0; excused |= m.standsFor == null ? 0 : m.standsFor.bit;
                if (latest.isBelow(m.log)) latest = m.log;
                m.role = Role.FOLLOWER;
            }
            for (int list : new int[] {latest.voters, latest.outgoing == 0 ? latest.voters : latest.outgoing}) {
                int present = list & up;
                if (!(most(list, proven) || most(list, present & present - 1) || most(list, up) && (list & ~(up | excused)) == 0)) return;
            }
            demanded = true;
            Log before = committed;
            for (int tries = 0; tries < 4; tries++) for (int i = 0, first = random.nextInt(12); i < members.size(); i++) {
                Member m = members.get((first + i) % members.size());
                if (!m.runs()) continue;
                m.survey(); deliver(); m.endPass(); deliver(); m.endPass();
                // A refused pre-vote would tell it the term.
                for (Member other : members) if (other.runs() && other.takesPart()) m.enter(other.term);
                m.stand(); deliver();
                if (m.role == Role.LEADER) { m.sync(); m.advance(); }
                if (committed != before) return;
            }
            throw new Broken("stall");
        }
    }

    record Story(Reading reading, int voters, String steps) {}
    static final List<Story> STORIES = List.of(
            new Story(Reading.NO_FENCE, 5, "A stands BCDE; B is-imaged; A appends B; A syncs; B is-put-back; B surveys CDE; C APPEND A; D stands BE"),
            new Story(Reading.NO_FENCE, 3, "A stands BC; B is-imaged; A appends B; B is-put-back; B surveys C; C APPEND A; A restarts; A SURVEY B; B stands A"),
            new Story(Reading.ANSWER_BEFORE_SYNC, 5, "A stands BCDE; B is-imaged; A appends B; A syncs; B is-put-back; B surveys CDE; C restarts; C APPEND A; D stands BE"),
            new Story(Reading.NO_SECOND_ROUND, 5, "A stands BCDE; B is-imaged; E stands B; B is-put-back; B asks ACD; A appends BC; A syncs; D VOTE E"),
            new Story(Reading.NO_SECOND_ROUND, 5, "E stands; E stands; E stands B; B is-put-back; B surveys ACD; A stands BC; A syncs; D VOTE E"),
            // Three voters, and a candidate that is none of them.
            new Story(Reading.NO_SECOND_ROUND, 4, "A stands BCD; A leaves BCD; A syncs; B stands ACD; C is-imaged; A stands C; C is-put-back; C asks BD; B appends C; B syncs; D VOTE A"),
            new Story(Reading.ANY_RUN, 5, "A stands BCDE; B is-imaged; E stands B; B is-put-back; B asks ACD; A appends BC; A syncs; D VOTE E; B STILL E"),
            new Story(Reading.MARK_OF_ANY_RUN, 3, "A stands BC; B moves; B asks AC; B is-imaged; A appends B; A syncs; B moves-back; B stands C"),
            new Story(Reading.MARK_LASTS, 3, "A stands BC; B is-imaged; B moves; B asks AC; A appends B; A syncs; B moves-back; B stands C"),
            new Story(Reading.WORD_FOR_ANY_RUN, 3, "A stands BC; B is-imaged; A appends B; A syncs; B is-vouched-for; B is-put-back; B WORD B; B stands C"),
            new Story(Reading.CONSENT_STAYS, 3, "B starts-empty; C starts-empty; A gives-up BC; A revives; A stands DE; A syncs; D stands E; D syncs; D starts-empty; E starts-empty; A revives; A stands FG"));

    static String outcome(Story story, Set<Reading> readings) {
        try { new Run(1, story.voters, readings, false).tell(story.steps); return "clean"; } catch (Broken broken) { return broken.getMessage(); }
    }

    static void seeds(int count, int size, String name) {
        Set<Reading> readings = parse(name);
        Map<String, long[]> found = new TreeMap<>();
        var demanded = new java.util.concurrent.atomic.LongAdder();
        LongStream.rangeClosed(1, count).parallel().forEach(seed -> {
            Run run = new Run(seed, size, readings, false);
            try { run.play(); if (run.demanded) demanded.increment(); } catch (Broken broken) {
                synchronized (found) { found.merge(broken.getMessage(), new long[] {1, seed}, (a, b) -> new long[] {a[0] + 1, Math.min(a[1], b[1])}); }
            }
        });
        System.out.printf("%s, %d voters, %,d seeds: %s%n", name, size, count, found.isEmpty() ? "clean (progress demanded in %,d)".formatted(demanded.sum())
                : found.entrySet().stream().map(e -> "%s in %,d (seed %d)".formatted(e.getKey(), e.getValue()[0], e.getValue()[1])).collect(Collectors.joining(", ")));
    }

    // Every state of a coarser model: fixed voters, one candidate and one entry a term, and any number of machines put back in turn.
    // A request may arrive at any later time. An answer counts at once, which is the worst case. A log is named by its last term.
    // Only the machine that was put back is in doubt, since doubt only keeps the others from steps. Their fences are steps of their own.
    // It knows the first six readings, and has room for five members and five terms.
    static final class Whole {
        /** A field of a member's number, or of the one that all share. */
        record Field(int shift, int bits) {
            int of(long word) { return (int) (word >> shift) & (1 << bits) - 1; }
            void set(long[] state, int at, int value) { state[at] = state[at] & ~((1L << bits) - 1 << shift) | (long) value << shift; }
            Field at(int term) { return new Field(shift + (term - 1) * bits, bits); }
        }
        static final Field TERM = new Field(0, 3), LOG = new Field(3, 3), ROLE = new Field(6, 2), HEARD = new Field(8, 1), DOUBTED = new Field(9, 1),
                ACKED = new Field(10, 1), VOTE = new Field(13, 2);
        static final Field PHASE = new Field(0, 2), HIGHEST = new Field(2, 3), LATEST = new Field(5, 3), FLOOR = new Field(8, 3),
                DRAWN = new Field(11, 1), APPENDED = new Field(16, 1), COMMITTED = new Field(21, 1), PARENT = new Field(26, 3);
        static final int FOLLOWER = 0, CANDIDATE = 1, WINNER = 2, LEADER = 3, GIVEN = 1, OF_AN_EARLIER_RUN = 2, CONFIRMED = 3, SECOND_PASS = 1, ASKING_LEADER = 2;

        final int n, terms; final Set<Reading> readings;
        long[] keys = new long[3 << 16]; int[] parents = new int[1 << 16], table = new int[1 << 17]; int count;
        interface Next { void to(String label, int member, int term, long[] state); }

        Whole(int n, int terms, Set<Reading> readings) { this.n = n; this.terms = terms; this.readings = readings; }
        boolean has(Reading reading) { return readings.contains(reading); }
        int count(long[] s, Field field, int least) { int sum = 0; for (int i = 0; i < n; i++) sum += field.of(s[i]) >= least ? 1 : 0; return sum; }
        int owner(long[] s, int term) { for (int i = 0; i < n; i++) if (TERM.of(s[i]) == term && ROLE.of(s[i]) != FOLLOWER) return i; return -1; }

        /** What only its candidacy or its lead could have counted is dropped. */
        void stepDown(long[] s, int i) {
            int term = TERM.of(s[i]);
            if (ROLE.of(s[i]) == FOLLOWER) return;
            ROLE.set(s, i, FOLLOWER);
            for (int j = 0; j < n; j++) { ACKED.at(term).set(s, j, 0); if (term > 1) VOTE.at(term).set(s, j, 0); }
            if (APPENDED.at(term).of(s[n]) == 0) PARENT.at(term).set(s, n, 0);
            if (PHASE.of(s[n]) == ASKING_LEADER && HIGHEST.of(s[n]) == term) begin(s, 0, 0, 0);
        }
        long[] enter(long[] s, int i, int term) { if (term > TERM.of(s[i])) { stepDown(s, i); TERM.set(s, i, term); } return s; }
        long[] begin(long[] s, int phase, int highest, int latest) {
            for (int j = 0; j < n; j++) HEARD.set(s, j, 0);
            PHASE.set(s, n, phase); HIGHEST.set(s, n, highest); LATEST.set(s, n, latest);
            return s;
        }
        long[] prove(long[] s, int i) { FLOOR.set(s, n, 0); DOUBTED.set(s, i, 0); return begin(s, 0, 0, 0); }
        void lead(long[] s, int i, int term) {
            for (int j = 0; j < n; j++) VOTE.at(term).set(s, j, 0);
            ROLE.set(s, i, LEADER); APPENDED.at(term).set(s, n, 1);
        }

        void steps(long[] s, Next next) {
            int doubted = -1, floor = FLOOR.of(s[n]) - 1, phase = PHASE.of(s[n]), highest = HIGHEST.of(s[n]), majority = n / 2 + 1;
            for (int i = 0; i < n; i++) if (DOUBTED.of(s[i]) == 1) doubted = i;
            int toHear = Math.min(n - 1, has(Reading.NO_SPARE) ? majority - 1 : majority);
            long[] c;
            for (int i = 0; i < n; i++) {
                int term = TERM.of(s[i]), log = LOG.of(s[i]), least = i == doubted ? Math.max(floor, log) : log;
                int inMemory = ROLE.of(s[i]) == LEADER && APPENDED.at(term).of(s[n]) == 1 ? term : log;
                if (ROLE.of(s[i]) == LEADER && APPENDED.at(term).of(s[n]) == 0) { APPENDED.at(term).set(c = s.clone(), n, 1); next.to("%c appends in term %d", i, term, c); }
                if (ROLE.of(s[i]) != FOLLOWER) { stepDown(c = s.clone(), i); next.to("%c is killed", i, 0, c); }
                if (term <= terms && i != doubted && !has(Reading.NO_FENCE)) next.to("%c enters term %d", i, term + 1, enter(s.clone(), i, term + 1));
                for (int t = term; t <= terms && (i != doubted || floor >= 0); t++) {
                    int owner = owner(s, t), role = owner < 0 ? FOLLOWER : ROLE.of(s[owner]);
                    if (t > term && DRAWN.at(t).of(s[n]) == 0 && i != doubted) {
                        c = enter(s.clone(), i, t);
                        ROLE.set(c, i, CANDIDATE); VOTE.at(t).set(c, i, CONFIRMED); DRAWN.at(t).set(c, n, 1); PARENT.at(t).set(c, n, log);
                        next.to("%c stands in term %d", i, t, c);
                    }
                    if (role == CANDIDATE && owner != i && PARENT.at(t).of(s[n]) >= least) {
                        VOTE.at(t).set(c = enter(s.clone(), i, t), i, GIVEN);
                        if (count(c, VOTE.at(t), GIVEN) >= majority) { if (majority <= 2 || has(Reading.NO_SECOND_ROUND)) lead(c, owner, t); else ROLE.set(c, owner, WINNER); }
                        next.to("%c votes in term %d", i, t, c);
                    }
                    if (role == WINNER && VOTE.at(t).of(s[i]) == GIVEN) {
                        VOTE.at(t).set(c = enter(s.clone(), i, t), i, CONFIRMED);
                        if (count(c, VOTE.at(t), CONFIRMED) >= majority) lead(c, owner, t);
                        next.to("%c answers the second round of term %d", i, t, c);
                    }
                    if (APPENDED.at(t).of(s[n]) == 1) {
                        LOG.set(c = enter(s.clone(), i, t), i, t);
                        if (role == LEADER && COMMITTED.at(t).of(s[n]) == 0) ACKED.at(t).set(c, i, 1);
                        if (count(c, ACKED.at(t), 1) >= majority) { COMMITTED.at(t).set(c, n, 1); for (int j = 0; j < n; j++) ACKED.at(t).set(c, j, 0); }
                        if (i == doubted) prove(c, i);
                        next.to("%c stores the entry of term %d", i, t, c);
                    }
                }
                if (doubted < 0 || doubted == i) {
                    stepDown(c = begin(s.clone(), 0, 0, 0), i);
                    TERM.set(c, i, 1); LOG.set(c, i, 0); DOUBTED.set(c, i, has(Reading.NO_DOUBT) ? 0 : 1); FLOOR.set(c, n, 0);
                    for (int t = 2; t <= terms; t++) if (VOTE.at(t).of(c[i]) == GIVEN && !has(Reading.ANY_RUN)) VOTE.at(t).set(c, i, OF_AN_EARLIER_RUN);
                    next.to("%c is put back", i, 0, c);
                }
                // The image may hold any log that a leader has had. One below the floor does no more than an empty one, so it is chosen late.
                if (i == doubted && floor >= 0) for (int old = floor; old <= terms; old++) if (old == 0 || APPENDED.at(old).of(s[n]) == 1) {
                    LOG.set(c = enter(s.clone(), i, old), i, old);
                    next.to("%c is proven, as its image ends in term %d", i, old, prove(c, i));
                }
                if (i == doubted && has(Reading.NO_FENCE)) next.to("%c surveys", i, 0, begin(s.clone(), SECOND_PASS, term, 0));
                // The others' terms only rise, so a first pass that begins now gives one of these fences.
                else if (i == doubted) for (int fence = 2; fence <= terms + 1; fence++) {
                    int below = n - count(s, TERM, fence) - (term < fence ? 1 : 0);
                    if (below >= toHear || fence > terms) next.to("%c surveys with the fence %d", i, fence, begin(s.clone(), SECOND_PASS, fence, 0));
                }
                if (doubted < 0 || doubted == i) continue;
                if (ROLE.of(s[i]) == LEADER) { HEARD.set(c = begin(s.clone(), ASKING_LEADER, term, inMemory), i, 1); next.to("%c is asked to confirm term %d", i, term, c); }
                if (phase == 0 || HEARD.of(s[i]) == 1 || phase == ASKING_LEADER && term > highest) continue;
                c = phase == SECOND_PASS && has(Reading.NO_FENCE) ? s.clone() : enter(s.clone(), i, highest);
                HEARD.set(c, i, 1);
                if (has(Reading.NO_FENCE)) HIGHEST.set(c, n, Math.max(highest, term));
                if (phase == SECOND_PASS) LATEST.set(c, n, Math.max(LATEST.of(s[n]), ROLE.of(c[i]) == LEADER ? inMemory : log));
                if (count(c, HEARD, 1) >= (phase == ASKING_LEADER ? majority : toHear)) {
                    int heardTerm = HIGHEST.of(c[n]), latest = LATEST.of(c[n]);
                    FLOOR.set(enter(begin(c, 0, 0, 0), doubted, Math.max(heardTerm, latest)), n, 1 + (has(Reading.NO_FLOOR) ? 0 : latest));
                }
                next.to("%c answers", i, 0, c);
            }
        }

        boolean isLost(long shared) {
            for (int kept = 1; kept <= terms; kept++) for (int later = kept + 1; later <= terms && COMMITTED.at(kept).of(shared) == 1; later++) {
                int entry = APPENDED.at(later).of(shared) == 1 ? later : kept;
                while (entry > kept) entry = PARENT.at(entry).of(shared);
                if (entry != kept) return true;
            }
            return false;
        }

        /** Members are alike, so they are sorted. */
        long[] pack(long[] s) {
            long[] m = new long[5];
            System.arraycopy(s, 0, m, 0, n); Arrays.sort(m, 0, n);
            return new long[] {m[0] | m[1] << 24 | (m[4] & 4095) << 48, m[2] | m[3] << 24 | m[4] >> 12 << 48, s[n]};
        }
        long[] unpack(int at) {
            long a = keys[3 * at], b = keys[3 * at + 1], mask = (1 << 24) - 1;
            long[] s = Arrays.copyOf(new long[] {a & mask, a >> 24 & mask, b & mask, b >> 24 & mask, a >> 48 | b >> 48 << 12}, n + 1);
            s[n] = keys[3 * at + 2];
            return s;
        }
        int slot(long[] key, int from) {
            long hash = ((key[from] * 0x9E3779B97F4A7C15L ^ key[from] >>> 29) + key[from + 1]) * 0xBF58476D1CE4E5B9L;
            int slot = (int) (((hash ^ hash >>> 31) + key[from + 2]) * 0x94D049BB133111EBL >>> 33) & table.length - 1;
            for (int at; (at = 3 * table[slot] - 3) >= 0 && (keys[at] != key[from] || keys[at + 1] != key[from + 1] || keys[at + 2] != key[from + 2]); ) slot = slot + 1 & table.length - 1;
            return slot;
        }
        void add(long[] state, int parent) {
            if (count == parents.length) {
                keys = Arrays.copyOf(keys, 6 * count); parents = Arrays.copyOf(parents, 2 * count); table = new int[4 * count];
                for (int at = 0; at < count; at++) table[slot(keys, 3 * at)] = at + 1;
            }
            long[] key = pack(state);
            int slot = slot(key, 0);
            if (table[slot] == 0) { System.arraycopy(key, 0, keys, 3 * count, 3); parents[count] = parent; table[slot] = ++count; }
        }

        void search(String name) {
            long[] first = new long[n + 1];
            for (int i = 0; i < n; i++) TERM.set(first, i, 1);
            ROLE.set(first, 0, LEADER);
            add(first, -1);
            int at = 0;
            for (; at < count && !isLost(keys[3 * at + 2]); at++) { int parent = at; steps(unpack(at), (_, _, _, state) -> add(state, parent)); }
            System.out.printf("%s, %d voters, %d terms: %,d states%s%n", name, n, terms, count, at == count ? " (all), clean" : "");
            if (at == count) return;
            LinkedList<Integer> path = new LinkedList<>();
            for (; at > 0; at = parents[at]) path.addFirst(at);
            StringJoiner trace = new StringJoiner("; ", "    lost entry: A leads term 1; ", "");
            long[][] state = {first}; String[] label = {""};
            for (int each : path) {
                steps(state[0], (text, member, term, after) -> {
                    if (Arrays.equals(pack(after), pack(unpack(each)))) { state[0] = after; label[0] = text.formatted('A' + member, term); }
                });
                trace.add(label[0]);
            }
            System.out.println(trace);
        }
    }

    static Set<Reading> parse(String name) {
        Set<Reading> readings = EnumSet.noneOf(Reading.class);
        if (!name.equals("RULES")) for (String each : name.split("\\+")) readings.add(Reading.valueOf(each));
        return readings;
    }

    public static void main(String[] args) {
        if (args[0].equals("stories")) {
            for (Story story : STORIES) System.out.printf("%s: %s; RULES: %s%n    %s%n", story.reading, outcome(story, Set.of(story.reading)), outcome(story, Set.of()), story.steps);
            return;
        }
        int number = Integer.parseInt(args[1]);
        List<String> names = args.length > 3 ? List.of(args).subList(3, args.length)
                : Stream.concat(Stream.of("RULES"), Arrays.stream(Reading.values()).limit(args[0].equals("all") ? 6 : Long.MAX_VALUE).map(Reading::name)).toList();
        for (String name : names) for (String voters : args[2].split(",")) {
            int size = Integer.parseInt(voters);
            switch (args[0]) {
                case "seeds" -> seeds(number, size, name);
                case "trace" -> { try { new Run(number, size, parse(name), true).play(); } catch (Broken broken) { System.out.println(broken.getMessage()); } }
                case "all" -> new Whole(size, number, parse(name)).search(name);
                default -> throw new IllegalArgumentException(args[0]);
            }
        }
    }
}
