package clickledger.cluster.log;

import static clickledger.cluster.log.TestLog.OTHER;
import static clickledger.cluster.log.TestLog.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.Voters;
import clickledger.raft.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random writes end at every step in turn. The log must come back sound, with all that it acknowledged and nothing made up. */
@Tag("slow")
class LogCrashTest {
    private static final int SEEDS = Integer.getInteger("log.seeds", 15);
    private static final int SEGMENT_BYTES = 3000;

    enum Crash {
        POWER_CUT,
        KILL,
        /** The next run counts on what the killed one never synced. */
        KILL_AND_LATER_POWER_CUT,
        FULL_DISK
    }

    @ParameterizedTest
    @EnumSource
    void whateverWasAcknowledgedOutlivesACrashAtAnyStep(Crash crash) throws IOException {
        for (int plainRuns : List.of(Integer.MAX_VALUE, 1, 0)) {
            int crashes = 0;
            for (int seed = 0; seed < SEEDS; seed++) {
                for (int step = 1; new Life(seed, step, plainRuns).crashesAndRecovers(crash); step++) {
                    crashes++;
                }
            }
            assertThat(crashes).isGreaterThan(40 * SEEDS);
        }
    }

    private static final class Life {
        private final Random script;
        private final SimulatedDisk disk;
        private final String name;
        private final int plainRuns;

        /** What the log holds after each record that it may have. */
        private final List<DurableState> states = new ArrayList<>(List.of(DurableState.startingAt(TestLog.FOUNDING)));

        /** For each write of this run, its last state. */
        private final List<Integer> writeEnds = new ArrayList<>();

        private int stepsLeft;
        private long runs;
        private TestLog log;

        Life(int seed, int step, int plainRuns) {
            this.plainRuns = plainRuns;
            script = new Random(seed);
            disk = new SimulatedDisk(new SplittableRandom(1000L * seed + step));
            name = "seed " + seed + ", step " + step + ", " + plainRuns + " runs with plain files";
            stepsLeft = step;
        }

        boolean crashesAndRecovers(Crash crash) throws IOException {
            disk.onStep(step -> {
                if (--stepsLeft == 0 && crash == Crash.FULL_DISK) {
                    disk.setFull(true);
                } else if (stepsLeft == 0) {
                    throw new SimulatedDisk.PowerCut(step);
                }
            });
            try {
                for (int run = 0; run < 3 && stepsLeft > 0; run++) {
                    restart();
                    work();
                }
            } catch (SimulatedDisk.PowerCut _) {
                if (crash == Crash.POWER_CUT) {
                    disk.cutPower();
                }
            }
            if (stepsLeft > 0) {
                return false;
            }
            disk.setFull(false);
            restart();
            if (crash == Crash.KILL_AND_LATER_POWER_CUT) {
                disk.cutPower();
                restart();
            }
            work();
            disk.cutPower();
            restart();
            return true;
        }

        private void restart() throws IOException {
            int acknowledged = log == null || log.synced == 0 ? 0 : writeEnds.get((int) log.synced - 1);
            Mark mark = log == null ? Mark.NONE : log.mark;
            TestLog next;
            try {
                next = new TestLog(disk, Base.EMPTY, ++runs, new LogLayout(SEGMENT_BYTES, runs > plainRuns));
            } catch (IOException e) {
                if (disk.freeBytes() > 0) {
                    throw new AssertionError(name, e);
                }
                return;
            }
            List<String> allowed = states.subList(acknowledged, states.size()).stream()
                    .map(TestLog::describe)
                    .toList();
            int found = allowed.indexOf(TestLog.describe(next.stored));
            assertThat(found).as(name).isNotNegative();
            assertThat(next.log.runs().covers(mark)).as(name).isTrue();
            DurableState kept = states.get(acknowledged + found);
            states.clear();
            states.add(kept);
            writeEnds.clear();
            log = next;
            log.mark = log.log.runs().mark();
        }

        private void work() {
            for (int i = 0; i < 12 && log != null && log.failure == null; i++) {
                change();
                log.loop.runFor(script.nextInt(2));
            }
            if (log != null) {
                log.loop.runFor(100);
            }
        }

        private void change() {
            DurableState now = states.getLast();
            long term = now.ballot().term();
            long lastIndex = now.base().index() + now.entries().size();
            switch (script.nextInt(12)) {
                case 0, 1 -> {
                    Write.Ballot ballot = new Write.Ballot(term + 1, script.nextBoolean() ? OTHER : null);
                    states.add(new DurableState(ballot, now.base(), now.entries()));
                    write(ballot);
                }
                case 2 -> {
                    Base base = new Base(lastIndex + script.nextInt(3), term, Voters.of(List.of(OTHER)));
                    states.add(new DurableState(now.ballot(), base, List.of()));
                    write(new Write.Reset(base));
                }
                case 3, 4 -> log.log.trimPoint(lastIndex).ifPresent(index -> trim(now, index));
                case 5, 6 -> append(now, script.nextInt(now.entries().size() + 1));
                default -> append(now, now.entries().size());
            }
        }

        private void trim(DurableState now, long index) {
            int dropped = (int) (index - now.base().index());
            Base base = new Base(index, now.entries().get(dropped - 1).term(), Voters.of(List.of(SELF)));
            states.add(new DurableState(
                    now.ballot(),
                    base,
                    now.entries().subList(dropped, now.entries().size())));
            log.log.trim(base);
        }

        private void append(DurableState now, int kept) {
            List<Entry> entries = new ArrayList<>(now.entries().subList(0, kept));
            states.add(new DurableState(now.ballot(), now.base(), List.copyOf(entries)));
            long term = now.ballot().term();
            for (int count = 1 + script.nextInt(3); count > 0; count--) {
                entries.add(
                        script.nextInt(6) == 0
                                ? new Entry.Change(term, new Voters(List.of(SELF), List.of(SELF, OTHER)))
                                : TestLog.command(term, script.nextInt(script.nextBoolean() ? 100 : 2500)));
                states.add(new DurableState(now.ballot(), now.base(), List.copyOf(entries)));
            }
            write(new Write.Entries(now.base().index() + kept + 1, entries.subList(kept, entries.size())));
        }

        private void write(Write write) {
            writeEnds.add(states.size() - 1);
            log.write(write);
        }
    }
}
