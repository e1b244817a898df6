package clickledger.simulation.world;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.host.Doubts;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.server.http.NodeServices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One machine: its disks, its clock, and the program that runs on it. */
public final class SimulatedNode {
    /** Unwinds the task during which its node crashed. */
    static final class Crash extends Error {
        Crash() {
            super("crash", null, false, false);
        }
    }

    /** A log so short that a replica which was away for a moment must copy a checkpoint, or one that never is trimmed. */
    private static final List<String> LOG_KEEPS = List.of("8k", "8k", "64k", "1g");

    private static final long LAST_ERRORS_MS = 2000;

    private final World world;
    private final Scheduler scheduler;
    private final PartDice diskDelays;
    private final int id;
    private String logKeep;
    private String healAfter = Setting.HEAL_AFTER.fallback();
    private String copyRate = Setting.COPY_RATE.fallback();
    private final Promises promises = new Promises(this);
    private final DamageExcuses excuses = new DamageExcuses(this);
    private SimulatedDisk data;
    private SimulatedDisk config;
    private SimulatedDisk boot = emptyBootFolder();
    private String hostId = "";
    private int generation;
    private SimulatedNode predecessor;
    private Program program;
    private Predicate<String> crashesAt;
    private boolean diskLow;
    private boolean scrubsSlowly;
    private boolean miscounted;
    private boolean decidesWrongly;
    private boolean mayFail;
    private boolean diskSlow;
    private long leastDiskDelayMs;
    private boolean badDisk;
    private boolean hasHadBadDisk;
    private boolean damaged;
    private boolean unmended;
    private boolean intact = true;
    private double faltering;
    private long skewMs;
    private double lateApplying;
    private long stalledUntilMs;
    private long stuckUntilMs;

    /** The last change in what is wrong with it. */
    private long disturbedMs;

    /** When a write may last have waited for long. */
    private long heldUpMs = Long.MIN_VALUE / 2;

    /** {@code setup} decides its settings and first disks. Scripted tests rely on those that their seed gives, so add no draw here. */
    SimulatedNode(World world, int id, SplittableRandom setup) {
        this.world = world;
        this.id = id;
        scheduler = world.scheduler();
        diskDelays = dice("disk delays");
        logKeep = LOG_KEEPS.get(setup.nextInt(LOG_KEEPS.size()));
        data = new SimulatedDisk(setup.split());
        config = new SimulatedDisk(setup.split());
    }

    public int id() {
        return id;
    }

    PartDice dice(String part) {
        return scheduler.dice("node " + id + ": " + part);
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

    /** Likewise, but a replica that has served still counts while it is behind: that is no excuse for the others. */
    boolean hasCaughtUp() {
        if (!running()) {
            return false;
        }
        List<ReplicaReport> reports = reports();
        Set<ShardId> served = reports.stream()
                .filter(program::hasServed)
                .map(ReplicaReport::shard)
                .collect(Collectors.toSet());
        return served.size() == reports.size()
                && world.groups().stream()
                        .allMatch(group -> !group.members().contains(group.on(id)) || served.contains(group.shard()));
    }

    public void start() {
        disturb();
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
            } catch (ConfigException e) {
                if (!damaged || !e.getMessage().endsWith("empty the folder, and run restore for this node again")) {
                    throw e;
                }
                // Its label was damaged before it had a log. The operator does as the error says.
                starting.kill();
                mount(newDisk(), config);
                world.seed(this);
                start();
            }
            crashesAt = later;
        }
    }

    /** The program dies, or the power fails. */
    public void crash() {
        if (program != null && dice("crashes").chance(0.5)) {
            cutPower();
        } else {
            kill();
        }
    }

    /** The program dies, and the machine runs on. */
    public void kill() {
        if (program != null) {
            trace("crashes");
            program.kill();
            program = null;
        }
    }

    /** That also loses or tears what was not synced, and the boot marks are gone. */
    public void cutPower() {
        kill();
        trace("loses power");
        data.cutPower();
        config.cutPower();
        promises.marksMayLag();
        boot = emptyBootFolder();
    }

    /** Stops the program, and takes the disks to another host. Gives what takes them back to this one, which doesn't reboot. */
    public Runnable moveToAnotherHost() {
        kill();
        trace("moves to another host");
        SimulatedDisk left = boot;
        String leftId = hostId;
        hostId = "since " + world.scheduler().nowMs();
        boot = emptyBootFolder();
        return () -> {
            kill();
            trace("moves back");
            boot = left;
            hostId = leftId;
        };
    }

    /** An operator's word that its disk is no old copy, for the shards that wait for one. It must be running. */
    public void trust() {
        delayedWord().run();
    }

    /** The same, but it arrives only when the result is run. */
    public Runnable delayedWord() {
        trace("is trusted");
        CompletableFuture<Doubts.Word> word = receive(
                        running -> running.transport().dispatch(id, new Doubts.ReadRun()))
                .thenApply(run -> new Doubts.Word(((Doubts.Run) run).id()));
        return () -> {
            var _ = word.thenCompose(given ->
                    receive(running -> running.transport().dispatch(id, given).thenAccept(freed -> {
                        if (!((Doubts.Report) freed).shards().isEmpty()) {
                            world.noteWord(running.wallClock().millis());
                        }
                    })));
        };
    }

    public boolean hasHadBadDisk() {
        return hasHadBadDisk;
    }

    /** Whether a log of it has yet to be proven. */
    public boolean isInDoubt() {
        return world.groups().stream()
                .flatMap(group -> new SimulatedMember(this, group.shard()).raft().stream())
                .anyMatch(RaftMember::isInDoubt);
    }

    String hostId() {
        return hostId;
    }

    SimulatedDisk bootFolder() {
        return boot;
    }

    /** It has no faults, so it draws nothing. */
    private static SimulatedDisk emptyBootFolder() {
        return new SimulatedDisk(new SplittableRandom(0));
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
        disturb();
        heldUpMs = running() ? heldUpMs : scheduler.nowMs();
        program().ifPresent(Program::resume);
    }

    /** Whether it runs, and its cluster time has fallen behind its wall clock. */
    public boolean clockLags() {
        return running() && program.clockLags();
    }

    public SimulatedDisk newDisk() {
        return new SimulatedDisk(dice("disks").split());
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
        // It may be a copy from the time of some damage.
        unmended = damaged;
        badDisk |= damaged;
        excuses.resume();
        promises.remounted(newConfig.equals(config));
        data = newData;
        config = newConfig;
        world.awaitedFiles().mounted(this);
    }

    /** Stops the machine, and becomes a fresh one of the next generation. Gives the old one, which can be started again. */
    public SimulatedNode replace() {
        predecessor =
                new SimulatedNode(world, id, scheduler.dice("new machines").split());
        predecessor.data = data;
        predecessor.config = config;
        predecessor.generation = generation++;
        predecessor.badDisk = badDisk;
        predecessor.unmended = unmended;
        predecessor.intact = intact;
        mount(newDisk(), newDisk());
        predecessor.boot = boot;
        boot = emptyBootFolder();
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

    Optional<SimulatedNode> predecessor() {
        return Optional.ofNullable(predecessor);
    }

    /** Until {@link #endExcusesIfMended}, errors of the disk on this node are no bugs. */
    public void expectDiskErrors() {
        disturb();
        badDisk = true;
        hasHadBadDisk = true;
    }

    /** Likewise, and it may have to mend files. */
    public void expectDamagedFiles() {
        expectDamagedFiles(world.shards());
    }

    private void expectDamagedFiles(List<ShardId> shards) {
        excuses.begin(shards);
        damaged = true;
        unmended = true;
        expectDiskErrors();
    }

    /** Likewise, and its logs may have to be set aside. */
    public void expectDamage() {
        expectDamagedFiles();
        intact = false;
    }

    /** As {@link #expectDamagedFiles}, but only the shards that have these paths may mend. */
    public void expectDamagedFilesAt(List<String> paths) {
        expectDamagedFiles(world.shards().stream()
                .filter(shard -> paths.stream().anyMatch(path -> path.startsWith(shard + "/")))
                .toList());
    }

    /** Likewise, and its logs may have to be set aside. */
    public void expectDamageAt(List<String> paths) {
        expectDamagedFilesAt(paths);
        intact = false;
    }

    /** If its disks work and hold nothing harmed, and the last errors have had time to be told, the next one is a bug. */
    public void endExcusesIfMended() {
        if (badDisk
                && calmForMs() >= LAST_ERRORS_MS
                && ready()
                && !data.holdsHarmedFile()
                && world.groups().stream()
                        .map(group -> group.on(id).disk())
                        .allMatch(disk -> disk.checkpoint() == null || disk.isWhole())) {
            trace("has a sound disk again");
            badDisk = false;
            unmended = false;
            excuses.end();
        }
    }

    public DamageExcuses excuses() {
        return excuses;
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
        disturb();
    }

    /** From its next start on, a few files take the scrubber as long as many do on a real node. */
    public void setScrubsSlowly(boolean slowly) {
        scrubsSlowly = slowly;
    }

    public void setDiskLow(boolean low) {
        diskLow = low;
        disturb();
    }

    /** The share of calls that fail without saying anything about the stored bytes, as when descriptors run out. */
    public void setDiskFaltering(double share) {
        faltering = share;
        disturb();
        data.setPassingErrorRate(share);
    }

    public void setDiskSlow(boolean slow) {
        heldUpMs = diskSlow ? scheduler.nowMs() : heldUpMs;
        diskSlow = slow;
        disturb();
    }

    /** All work on its disks takes at least this long. */
    public void setDiskDelay(long delayMs) {
        leastDiskDelayMs = delayMs;
        disturb();
    }

    /** As its gateway has it. */
    public Shards router() {
        return program.router();
    }

    public List<Detours.Detour> detours() {
        return program.detours();
    }

    /** The shards whose leaders it can't reach, though it hears that they go on. */
    public Set<ShardId> cutOffFrom() {
        return program.cutOffFrom();
    }

    /** Whom it avoids. Its program must have started. */
    public AvoidedNodes avoided() {
        return program.avoided();
    }

    /** No work on its disks ends within this time. */
    public void stallDisk(long forMs) {
        trace("has a disk that stalls for " + forMs + " ms");
        stalledUntilMs = Math.max(stalledUntilMs, scheduler.nowMs() + forMs);
    }

    /** The replica's loop stands in one task for this long. */
    public void stickLoop(ShardId shard, long forMs) {
        trace("has a loop of " + shard + " that sticks for " + forMs + " ms");
        stuckUntilMs = Math.max(stuckUntilMs, scheduler.nowMs() + forMs);
        program().ifPresent(running -> running.stickLoop(shard.toString(), forMs));
    }

    /** How often its replicas put off the next entry, as they do when their background work is behind. */
    public void setLateApplying(double share) {
        lateApplying = share;
        disturb();
    }

    /** From its next start on. */
    public void setCopyRate(String rate) {
        copyRate = rate;
    }

    /** From its next start on. */
    public void setHealAfter(String duration) {
        healAfter = duration;
    }

    /** From its next start on. */
    public void setLogKeep(String size) {
        logKeep = size;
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
                "scrub.rate",
                scrubsSlowly ? "64k" : Setting.SCRUB_RATE.fallback(),
                "copy.rate",
                copyRate,
                "heal.after",
                healAfter,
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

    boolean hasBadDisk() {
        return badDisk;
    }

    boolean mayHoldDamage() {
        return unmended;
    }

    long skewMs() {
        return skewMs;
    }

    boolean appliesLate() {
        return lateApplying > 0 && dice("late applying").chance(lateApplying);
    }

    /** For how long it has run with nothing wrong. A skip of the clocks looks like a stall to it. */
    long calmForMs() {
        boolean troubled = !running()
                || diskLow
                || diskSlow
                || leastDiskDelayMs > 0
                || faltering > 0
                || lateApplying > 0
                || skewMs != 0
                || data.freeBytes() == 0
                || config.freeBytes() == 0
                || (predecessor != null && predecessor.program != null);
        return troubled
                ? 0
                : Math.clamp(
                        scheduler.nowMs() - Math.max(disturbedMs, Math.max(stalledUntilMs, stuckUntilMs)),
                        0,
                        world.msSinceSkip());
    }

    /** Whether a write may have waited for long within this time. */
    boolean wasHeldUp(long withinMs) {
        long sinceMs = scheduler.nowMs() - withinMs;
        return heldUpMs > sinceMs
                || Math.max(stalledUntilMs, stuckUntilMs) > Math.max(0, sinceMs)
                || world.msSinceSkip() < Math.min(withinMs, scheduler.nowMs());
    }

    private void disturb() {
        disturbedMs = scheduler.nowMs();
    }

    long diskDelayMs() {
        return Math.max(0, stalledUntilMs - scheduler.nowMs())
                + Math.max(leastDiskDelayMs, diskDelays.nextInt(diskSlow ? 900 : diskDelays.chance(0.01) ? 200 : 4));
    }

    /** Hands a message to the program, on its loop. */
    CompletableFuture<?> receive(Function<Program, CompletableFuture<?>> handler) {
        Program callee = program;
        if (callee == null) {
            return SimulatedCaller.absent();
        }
        CompletableFuture<Object> answer = new CompletableFuture<>();
        callee.run(() -> {
            var _ = CompletableFuture.completedFuture(callee)
                    .thenCompose(handler::apply)
                    .handle((value, failure) -> {
                        if (failure == null && callee.isAlive()) {
                            answer.complete(value);
                        } else if (callee.isAlive()) {
                            callee.expect(failure);
                            answer.completeExceptionally(failure);
                        }
                        return null;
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

    /** Tells the world that a test has planted a wrong value here, so that a replica may be outvoted. */
    public void noteMiscount() {
        miscounted = true;
    }

    /** Likewise, and the value may make a replica fail, or answer otherwise than the others. */
    public void noteWrongState() {
        noteMiscount();
        noteWrongDecisions();
        mayFail = true;
    }

    boolean mayFail() {
        return mayFail;
    }

    /** What its heartbeats say of its replicas. It must be running. */
    public List<ReplicaReport> reports() {
        return program.host().reports();
    }

    /** What its HTTP routes would use. It must be running. */
    public NodeServices services() {
        return program.services();
    }

    /** What the status would show of it. It must be running. */
    public HostReport report() {
        return program.host().hostReport();
    }

    /** Its replicas have their own results of entries, until they are mended. */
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
