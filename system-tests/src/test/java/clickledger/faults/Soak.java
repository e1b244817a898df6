package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Disks;
import clickledger.faults.rig.Machines;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Random faults on five local nodes and the real clock, with {@code clickledger load} beside the recording clients and a
 * cut halfway. It is too long for every build. See {@code docs/internals/fault-tests.md}.
 */
public final class Soak {
    private enum Fault {
        KILL,
        PAUSE,
        ISOLATE,
        DEAFEN,
        MUTE,
        DESTROY,
        FLIP_BITS,
        SHIFT_CLOCK,
        KILL_ALL
    }

    private Soak() {}

    /** Takes a seed, the minutes to run for, attempts a second, and any settings as {@code KEY=VALUE}. */
    public static void main(String[] arguments) throws Exception {
        long seed = Long.parseLong(arguments[0]);
        Duration length = Duration.ofMinutes(Long.parseLong(arguments[1]));
        TrialCluster scenario = new TrialCluster("soak-" + seed, seed)
                .nodes(5)
                .onTheRealClock()
                .grace(Duration.ofSeconds(20))
                .set(
                        "billing.zone",
                        zoneWithMidnightAt(Instant.now().plus(length.dividedBy(2)))
                                .getId())
                .set("segment.rows", "100000")
                .set("log.keep", "8m")
                .set("memory.heap", "1g")
                .set("memory.ids", "256m")
                .atFullSpeed();
        for (int index = 3; index < arguments.length; index++) {
            String[] setting = arguments[index].split("=", 2);
            scenario.set(setting[0], setting[1]);
        }
        Trial.Result result = scenario.check(trial -> run(trial, length, arguments[2]));
        result.history().timeline().forEach(System.out::println);
        result.aftermath().extents().forEach(System.out::println);
    }

    private static void run(Trial trial, Duration length, String rate) throws IOException, InterruptedException {
        Process load = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "load",
                        "--dir",
                        trial.scratch("").toString(),
                        "--rate",
                        rate,
                        "--reads",
                        "20",
                        "--duration",
                        length.toSeconds() + "s")
                .inheritIO()
                .start();
        try {
            Instant lastFault = Instant.now().plus(length).minusSeconds(20);
            while (Instant.now().isBefore(lastFault)) {
                RecoveryWait.hold(trial.random.nextInt(4000));
                strike(trial);
            }
            assertThat(load.waitFor()).as("the load generator's own check").isZero();
        } finally {
            load.destroy();
        }
    }

    /** Strikes one or two nodes, requires the rest to serve, and recovers. */
    private static void strike(Trial trial) throws IOException {
        Machines machines = trial.machines;
        int[] nodes = trial.random
                .ints(1, 6)
                .distinct()
                .limit(1 + trial.random.nextInt(2))
                .toArray();
        int[] rest = machines.allBut(nodes);
        Fault fault = Fault.values()[trial.random.nextInt(Fault.values().length)];
        switch (fault) {
            case KILL -> machines.kill(nodes);
            case PAUSE -> machines.pause(nodes[0]);
            case ISOLATE -> machines.isolate(nodes);
            case DEAFEN -> machines.cut(rest, nodes);
            case MUTE -> machines.cut(nodes, rest);
            case DESTROY -> machines.destroy(nodes);
            case FLIP_BITS -> flipBits(trial, nodes);
            case SHIFT_CLOCK -> machines.shiftClocks(trial.random.nextLong(-200_000_000, 200_000_000), nodes);
            case KILL_ALL -> {
                machines.kill(machines.all());
                machines.start(rest);
            }
        }
        trial.expectService(rest);
        RecoveryWait.hold(2000 + trial.random.nextInt(4000));
        if (fault == Fault.PAUSE) {
            machines.resume(nodes[0]);
        } else if (fault == Fault.SHIFT_CLOCK) {
            machines.shiftClocks(0, nodes);
        }
        trial.recover(nodes);
    }

    private static void flipBits(Trial trial, int[] nodes) throws IOException {
        trial.machines.kill(nodes);
        for (int node : nodes) {
            List<Path> files = Disks.find(trial.machines.node(node).dataDir(), ".*");
            for (int flip = 0; flip < 5; flip++) {
                trial.note("flip " + Disks.flipBit(files.get(trial.random.nextInt(files.size())), trial.random));
            }
        }
    }

    private static ZoneOffset zoneWithMidnightAt(Instant time) {
        long halfDayS = Duration.ofHours(12).toSeconds();
        long timeS = time.truncatedTo(ChronoUnit.MINUTES).getEpochSecond();
        return ZoneOffset.ofTotalSeconds((int) (Math.floorMod(halfDayS - timeS, 2 * halfDayS) - halfDayS));
    }
}
