package clickledger.simulation.world;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.net.ReplicaReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One machine: its disks, its clock, and the program that runs on it. */
public final class Node {
    /** Unwinds the task during which its node crashed. */
    static final class Crash extends Error {
        Crash() {
            super("crash", null, false, false);
        }
    }

    /** A log so short that a replica which was away for a moment must copy a checkpoint, or one that never is trimmed. */
    private static final List<String> LOG_KEEPS = List.of("8k", "8k", "64k", "1g");

    private final World world;
    private final Scheduler scheduler;
    private final int id;
    private final String logKeep;
    private final Promises promises = new Promises(this);
    private SimulatedDisk data;
    private SimulatedDisk config;
    private int generation;
    private Node predecessor;
    private Program program;
    private Predicate<String> crashesAt;
    private boolean diskLow;
    private boolean miscounted;
    private boolean decidesWrongly;
    private boolean diskSlow;
    private boolean badDisk;
    private boolean intact = true;
    private double faltering;
    private long skewMs;

    Node(World world, int id) {
        this.world = world;
        this.id = id;
        scheduler = world.scheduler();
        logKeep = LOG_KEEPS.get(scheduler.random().nextInt(LOG_KEEPS.size()));
        data = newDisk();
        config = newDisk();
    }

    public int id() {
        return id;
    }

    public boolean running() {
        return program != null && !program.isPaused();
    }

    /** Whether it runs, and each of its replicas has caught up and votes. */
    public boolean ready() {
        return running()
                && program.host().reports().stream().allMatch(ReplicaReport::serving)
                && world.groups().stream()
                        .allMatch(group -> !group.members().contains(group.on(id))
                                || group.on(id).serving());
    }

    public void start() {
        if (program == null) {
            trace("starts");
            Program starting = new Program(world, this);
            Logs.speaker(starting);
            Predicate<String> later = crashesAt;
            crashesAt = null;
            try {
                starting.start(config());
                program = starting;
            } catch (IOException | UncheckedIOException e) {
                starting.expect(e);
                starting.kill();
            }
            crashesAt = later;
        }
    }

    /** The program dies, or the power fails, which also loses or tears what was not synced. */
    public void crash() {
        if (program != null) {
            boolean powerCut = scheduler.chance(0.5);
            trace(powerCut ? "loses power" : "crashes");
            program.kill();
            program = null;
            if (powerCut) {
                data.cutPower();
                config.cutPower();
            }
        }
    }

    /** The test is asked before and after every durable step: a file, a sync, a checkpoint, a proposal or a message. */
    public void crashWhen(Predicate<String> atStep) {
        crashesAt = atStep;
    }

    public void pause() {
        trace("pauses");
        program().ifPresent(Program::pause);
    }

    public void resume() {
        program().ifPresent(Program::resume);
    }

    /** Whether it runs, and its cluster time has fallen behind its wall clock. */
    public boolean clockLags() {
        return running() && program.clockLags();
    }

    public SimulatedDisk newDisk() {
        return new SimulatedDisk(scheduler.random().split());
    }

    public SimulatedDisk dataDisk() {
        return data;
    }

    public SimulatedDisk configDisk() {
        return config;
    }

    /** Stops the machine, and gives it these disks in place of its own. */
    public void mount(SimulatedDisk newData, SimulatedDisk newConfig) {
        crash();
        trace(newConfig.equals(config) ? "gets another data disk" : "gets other disks");
        setDiskFaltering(0);
        intact = false;
        promises.forget();
        data = newData;
        config = newConfig;
    }

    /** Stops the machine, and becomes a fresh one of the next generation. Gives the old one, which can be started again. */
    public Node replace() {
        predecessor = new Node(world, id);
        predecessor.data = data;
        predecessor.config = config;
        predecessor.generation = generation++;
        predecessor.badDisk = badDisk;
        predecessor.intact = intact;
        mount(newDisk(), newDisk());
        return predecessor;
    }

    public Promises promises() {
        return promises;
    }

    public int generation() {
        return generation;
    }

    /** Whether it runs, and knows that it has been replaced or removed. */
    public boolean isShutOut() {
        return program != null && program.roster().directory().shutOut().isDone();
    }

    Optional<Node> predecessor() {
        return Optional.ofNullable(predecessor);
    }

    /** From now on, errors of the disk on this node are no bugs. */
    public void expectDiskErrors() {
        badDisk = true;
    }

    /** Likewise, and its logs may have to be set aside. */
    public void expectDamage() {
        badDisk = true;
        intact = false;
        promises.expectDamage();
    }

    /** Whether the data disk has exactly these bytes there, or no such file. */
    public boolean holdsOrLacks(String path, byte[] bytes) {
        try {
            return steadyDataDisk()
                    .read(path)
                    .map(found -> Arrays.equals(found, bytes))
                    .orElse(true);
        } catch (IOException _) {
            return false;
        }
    }

    public void skewClock(long byMs) {
        trace("has a clock that is off by " + byMs + " ms");
        skewMs = byMs;
    }

    public void setDiskLow(boolean low) {
        diskLow = low;
    }

    /** The share of calls that fail without saying anything about the stored bytes, as when descriptors run out. */
    public void setDiskFaltering(double share) {
        faltering = share;
        data.setPassingErrorRate(share);
    }

    public void setDiskSlow(boolean slow) {
        diskSlow = slow;
    }

    public void trace(String event) {
        scheduler.trace(() -> "node " + id + " " + event);
    }

    NodeConfig config() {
        Map<String, String> settings = Map.of(
                "node.id",
                "" + id,
                "data.dir",
                "data",
                "disk.reserve",
                "1k",
                "log.keep",
                logKeep,
                "node.generation",
                "" + generation);
        return new NodeConfig(Path.of("config"), world.definition(), new Settings(settings, Setting.OF_NODE));
    }

    World world() {
        return world;
    }

    Optional<Program> program() {
        return Optional.ofNullable(program);
    }

    /** For checkers, whose calls never falter. */
    clickledger.cluster.machine.Disk steadyDataDisk() {
        return faltering == 0
                ? data
                : Interposer.around(clickledger.cluster.machine.Disk.class, data, (_, _, call) -> {
                    data.setPassingErrorRate(0);
                    try {
                        return call.get();
                    } finally {
                        data.setPassingErrorRate(faltering);
                    }
                });
    }

    boolean diskLow() {
        return diskLow;
    }

    boolean isIntact() {
        return intact;
    }

    boolean hasHadBadDisk() {
        return badDisk;
    }

    long skewMs() {
        return skewMs;
    }

    int diskDelayMs() {
        return scheduler.random().nextInt(diskSlow ? 900 : scheduler.chance(0.01) ? 200 : 4);
    }

    /** Hands a message to the program, on its loop. */
    CompletableFuture<?> receive(Function<Program, CompletableFuture<?>> handler) {
        Program callee = program;
        if (callee == null) {
            return Caller.absent();
        }
        CompletableFuture<Object> answer = new CompletableFuture<>();
        callee.run(() -> {
            var _ = CompletableFuture.completedFuture(callee)
                    .thenCompose(handler::apply)
                    .whenComplete((value, failure) -> {
                        if (failure == null && callee.isAlive()) {
                            answer.complete(value);
                        } else if (callee.isAlive()) {
                            callee.expect(failure);
                            answer.completeExceptionally(failure);
                        }
                    });
        });
        return answer;
    }

    void step(Supplier<String> step) {
        scheduler.trace(() -> "node " + id + " " + step.get());
        if (crashesAt != null && crashesAt.test(step.get())) {
            crash();
            throw new Crash();
        }
    }

    /** Tells the world that a test has planted a wrong value here, so that a replica may fail, or disagree for a while. */
    public void noteMiscount() {
        miscounted = true;
    }

    /** What the status would show of it. It must be running. */
    public HostReport report() {
        return program.host().hostReport();
    }

    public void noteWrongDecisions() {
        decidesWrongly = true;
    }

    boolean decidesWrongly() {
        return decidesWrongly;
    }

    public boolean hasMiscounted() {
        return miscounted;
    }
}
