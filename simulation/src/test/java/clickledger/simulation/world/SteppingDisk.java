package clickledger.simulation.world;

import clickledger.cluster.identity.IdentityFiles;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.DamagedFileException;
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
            program.node().expectDamageAt(List.of((String) arguments[0]));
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
        if (method.equals("replace") || method.equals("delete") || method.equals("rename")) {
            changed(method, (String) arguments[0]);
        }
        if (method.equals("rename") && ((String) arguments[0]).contains("/displaced/")) {
            // A checkpoint that is put back must be as whole as a new one.
            changed("replace", (String) arguments[1]);
        }
        return method.equals("openStore") && result instanceof Disk.Store store
                ? stepping(store, shardOf((String) arguments[0]))
                : result;
    }

    private Disk.Store stepping(Disk.Store store, ShardId shard) {
        return Interposer.around(Disk.Store.class, store, (method, arguments, call) -> {
            program.checkAlive();
            if (method.equals("delete")) {
                program.step(() -> shard + " deletes " + arguments[0]);
                changes(shard, (String) arguments[0], null);
            }
            try {
                Object result = call.get();
                return result instanceof FileStore.Sink sink ? stepping(sink, shard, (String) arguments[0]) : result;
            } catch (DamagedFileException damage) {
                awaited().arose(damage, shard);
                throw damage;
            }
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
                awaited().came(member(shard), file);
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
        if (path.endsWith("/lacks-old-files") && method.equals("delete")) {
            checkOldFilesHaveCome(shardOf(path));
        }
        if (path.endsWith("/checkpoint") || path.endsWith("/copying")) {
            ShardId shard = shardOf(path);
            Map<String, FileRef> before = checkpointed.remove(shard);
            if (method.equals("replace")) {
                judgeAbsentFiles(shard);
                Set<FileRef> yetToCopy = folder(shard).yetToCopy(program.node().world());
                for (FileRef file : named(shard).values()) {
                    boolean known = before != null && file.equals(before.get(file.name()));
                    program.scheduler()
                            .check(
                                    known
                                            || yetToCopy.contains(file)
                                            || folder(shard).has(file)
                                            || awaited().mayLack(member(shard), file),
                                    Invariant.CHECKPOINT_IS_WHOLE,
                                    () -> "a checkpoint names the absent " + file);
                }
            }
        }
    }

    /** It may give up on a file that a fault has taken from another node. */
    private void checkOldFilesHaveCome(ShardId shard) {
        for (FileRef file : program.node().mayHoldDamage()
                ? List.<FileRef>of()
                : folder(shard).absentFiles()) {
            program.scheduler()
                    .check(
                            awaited().mayLack(member(shard), file) || awaited().excuseIfNobodyHas(member(shard), file),
                            Invariant.CHECKPOINT_IS_WHOLE,
                            () -> shard + " says that it has its old files, and lacks " + file);
        }
    }

    private void judgeAbsentFiles(ShardId shard) {
        if (!begunMs(shard).isEmpty() && !program.node().mayHoldDamage()) {
            for (FileRef file : folder(shard).absentFiles()) {
                Long askedAtMs = begunMs(shard).get(file.name());
                if (askedAtMs != null && !awaited().mayLack(member(shard), file)) {
                    awaited().judge(member(shard), file, askedAtMs);
                }
            }
        }
    }

    private Map<String, Long> begunMs(ShardId shard) {
        return begunMs.computeIfAbsent(shard, _ -> new HashMap<>());
    }

    private void changes(ShardId shard, String name, FileRef content) {
        FileRef needed = named(shard).get(name);
        program.scheduler()
                .check(
                        needed == null
                                || needed.equals(content)
                                || (content == null
                                        && folder(shard).offloaded(name).isPresent())
                                || (content == null && awaited().mayLack(member(shard), needed)),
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
                        .checkpointedFiles(parts(shard))
                        .collect(Collectors.toMap(FileRef::name, file -> file, (first, _) -> first)));
    }

    private Map<FileRef, List<FileRef>> parts(ShardId shard) {
        Map<FileRef, List<FileRef>> known = parts.computeIfAbsent(shard, _ -> new HashMap<>());
        awaited().parts().forEach(known::putIfAbsent);
        return known;
    }

    private AwaitedFiles awaited() {
        return program.node().world().awaitedFiles();
    }

    private SimulatedMember member(ShardId shard) {
        return new SimulatedMember(program.node(), shard);
    }

    private clickledger.simulation.world.ReplicaDisk folder(ShardId shard) {
        return member(shard).disk();
    }

    private ShardId shardOf(String path) {
        return program.node().world().shards().stream()
                .filter(shard -> path.startsWith(shard + "/"))
                .findAny()
                .orElseThrow();
    }
}
