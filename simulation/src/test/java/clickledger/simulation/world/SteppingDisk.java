package clickledger.simulation.world;

import clickledger.cluster.identity.IdentityFiles;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A disk as one program sees it. Each change is a step at which the node may crash, and none may break a durable checkpoint. */
final class SteppingDisk {
    /** For how long a copy must wait for a node that is away, as docs/internals/replication.md says. */
    private static final long COPY_WAITS_MS = 600_000;

    /** The others have heard of a node that has run soundly for this long. */
    private static final long IN_REACH_MS = 2000;

    private final SimulatedDisk disk;
    private final Program program;

    /** What each shard's durable checkpoint names, by name. */
    private final Map<ShardId, Map<String, FileRef>> checkpointed = new HashMap<>();

    private final Map<ShardId, Map<FileRef, List<FileRef>>> parts = new HashMap<>();

    /** When it first began each file that it has yet to finish, as a copy does before it asks for one. */
    private final Map<ShardId, Map<String, Long>> begunMs = new HashMap<>();

    private SteppingDisk(SimulatedDisk disk, Program program) {
        this.disk = disk;
        this.program = program;
    }

    static Disk of(SimulatedDisk disk, Program program) {
        disk.onStep(step -> program.step(() -> "disk: " + step));
        return Interposer.around(Disk.class, disk, new SteppingDisk(disk, program)::instead);
    }

    private Object instead(String method, Object[] arguments, Supplier<Object> call) {
        program.checkAlive();
        if (method.equals("freeBytes")) {
            return program.node().diskLow() ? 0L : call.get();
        }
        if (method.equals("exists") || method.equals("sizeBytes")) {
            try {
                disk.mayFail();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        if (method.equals("delete") && ((String) arguments[0]).endsWith("/log") && disk.exists((String) arguments[0])) {
            // A crash may leave half of a removed replica's log.
            program.node().expectDamage();
            program.node().promises().mayLoseTail((String) arguments[0]);
            program.node().world().happened(program.node());
        }
        if (method.equals("replace") && arguments[0].equals(IdentityFiles.FIRST_DISKS)) {
            program.node().world().founders().records(program.node(), IdentityFiles.firstDisks((byte[]) arguments[1]));
        }
        if (method.equals("rename") && ((String) arguments[1]).contains("log.retired")) {
            program.scheduler()
                    .check(
                            !program.node().isIntact(),
                            Invariant.INTACT_DISK_IS_BELIEVED,
                            () -> "node " + program.node().id() + " sets aside " + arguments[0]);
        }
        Object result = call.get();
        if (method.equals("replace") || method.equals("delete")) {
            changed(method, (String) arguments[0]);
        }
        return result instanceof Disk.Store store ? stepping(store, shardOf((String) arguments[0])) : result;
    }

    private Disk.Store stepping(Disk.Store store, ShardId shard) {
        return Interposer.around(Disk.Store.class, store, (method, arguments, call) -> {
            program.checkAlive();
            if (method.equals("delete")) {
                program.step(() -> shard + " deletes " + arguments[0]);
                changes(shard, (String) arguments[0], null);
            }
            Object result = call.get();
            return result instanceof FileStore.Sink sink ? stepping(sink, shard, (String) arguments[0]) : result;
        });
    }

    private FileStore.Sink stepping(FileStore.Sink sink, ShardId shard, String name) {
        begunMs(shard).putIfAbsent(name, program.node().world().elapsedMs());
        return new FileStore.Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                sink.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                program.step(() -> shard + " writes " + name);
                FileRef file = sink.finish();
                begunMs(shard).remove(name);
                changes(shard, name, file);
                program.step(() -> shard + " wrote " + name);
                return file;
            }

            @Override
            public void close() {
                sink.close();
            }
        };
    }

    private void changed(String method, String path) {
        if (path.endsWith("/checkpoint") || path.endsWith("/copying")) {
            ShardId shard = shardOf(path);
            Map<String, FileRef> before = checkpointed.remove(shard);
            if (method.equals("replace")) {
                if (lacksOnlyWhatItWaitedFor(shard)) {
                    program.node().trace("does without files of " + shard + " that it has waited for");
                    program.node().expectDamagedFiles();
                }
                for (FileRef file : named(shard).values()) {
                    boolean known = before != null && file.equals(before.get(file.name()));
                    program.scheduler()
                            .check(
                                    known || folder(shard).has(file),
                                    Invariant.CHECKPOINT_IS_WHOLE,
                                    () -> "a checkpoint names the absent " + file);
                }
            }
        }
    }

    /** The damage of another node's disk then becomes its own, until the holder is back. */
    private boolean lacksOnlyWhatItWaitedFor(ShardId shard) {
        long overdueMs = program.node().world().elapsedMs() - COPY_WAITS_MS;
        Set<String> overdue = begunMs(shard).entrySet().stream()
                .filter(begun -> begun.getValue() <= overdueMs)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        if (overdue.isEmpty() || program.node().mayHoldDamage()) {
            return false;
        }
        List<FileRef> absent = folder(shard).absentFiles();
        return !absent.isEmpty()
                && absent.stream().allMatch(file -> overdue.contains(file.name()) && isLostInReach(shard, file));
    }

    /** Whether a node with a damaged disk lacks the file, and none that has it is in reach. */
    private boolean isLostInReach(ShardId shard, FileRef file) {
        Map<Boolean, List<Node>> byHolding = program.node().world().nodes().stream()
                .collect(Collectors.partitioningBy(node -> folder(node, shard).has(file)));
        return byHolding.get(false).stream().anyMatch(Node::mayHoldDamage)
                && byHolding.get(true).stream().noneMatch(SteppingDisk::isInReach);
    }

    private static boolean isInReach(Node node) {
        return node.ready() && Math.min(node.calmForMs(), node.world().network().calmForMs()) >= IN_REACH_MS;
    }

    private Map<String, Long> begunMs(ShardId shard) {
        return begunMs.computeIfAbsent(shard, _ -> new HashMap<>());
    }

    private void changes(ShardId shard, String name, FileRef content) {
        FileRef needed = named(shard).get(name);
        program.scheduler()
                .check(
                        needed == null || needed.equals(content),
                        Invariant.CHECKPOINT_IS_WHOLE,
                        () -> name + ", which the durable checkpoint names, was "
                                + (content == null ? "deleted" : "changed"));
    }

    /** Nothing while the disk is damaged, since what is missing then may not be the replica's fault. */
    private Map<String, FileRef> named(ShardId shard) {
        if (program.node().mayHoldDamage()) {
            return Map.of();
        }
        return checkpointed.computeIfAbsent(
                shard,
                _ -> folder(shard)
                        .checkpointedFiles(parts.computeIfAbsent(shard, _ -> new HashMap<>()))
                        .collect(Collectors.toMap(FileRef::name, file -> file, (first, _) -> first)));
    }

    private clickledger.simulation.world.Disk folder(ShardId shard) {
        return folder(program.node(), shard);
    }

    private static clickledger.simulation.world.Disk folder(Node node, ShardId shard) {
        return new clickledger.simulation.world.Disk(node::steadyDataDisk, shard);
    }

    private ShardId shardOf(String path) {
        return program.node().world().spec().allShards().stream()
                .filter(shard -> path.startsWith(shard + "/"))
                .findAny()
                .orElseThrow();
    }
}
