package clickledger.cluster.host;

import clickledger.cluster.config.Setting;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.storage.disk.ColdCalls;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has all that the node's replicas store read, slowly and for ever, and repairs what is damaged while the other copies are
 * still sound. Files that a reader has found damaged don't wait for a pass. It runs on the node's loop.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private final HostServices services;
    private final NodeLoop loop;
    private final Supplier<List<ReplicaRun>> runs;
    private final Pacer pacer;
    private final Map<ReplicaRun, Running> scrubs = new HashMap<>();
    private final Set<FileRef> stoppedFor = new HashSet<>();

    Scrubber(HostServices services, Supplier<List<ReplicaRun>> runs) {
        this.services = services;
        this.runs = runs;
        loop = services.loop();
        pacer = new Pacer(loop, services.config().settings().get(Setting.SCRUB_RATE));
    }

    /** Starts to scrub the replicas that have started, and notes which files they wait for, here or elsewhere. */
    void startPasses() {
        services.incidents().setColdDiskHangs(ColdCalls.isHanging());
        for (ReplicaRun run : runs.get()) {
            running(run).report(Incidents.Finder.REPLICA, run.overdueFiles());
        }
    }

    /** Trouble with one file or replica doesn't keep the others from being checked. */
    CompletableFuture<?> checkSuspects() {
        return Steps.drain(
                new ArrayDeque<>(runs.get()),
                run -> Steps.drain(
                        new ArrayDeque<>(run.suspects),
                        name -> checkSuspect(run, name).exceptionally(failure -> {
                            if (!run.ending.isDone()) {
                                LOG.warn("{}: cannot check {} yet: {}", run.shard, name, failure.toString());
                            }
                            return Done.DONE;
                        })));
    }

    private Running running(ReplicaRun run) {
        Running running = scrubs.get(run);
        if (running == null) {
            running = new Running(run);
            scrubs.put(run, running);
            Futures.orLog(loop.adopt(run.ending).thenRun(() -> scrubs.remove(run)));
            running.scrub.start(run.recovered.lost(), services.catchUpPace().until(run.ending::isDone));
            running.census.start(run.recovered.unseen());
        }
        return running;
    }

    private CompletableFuture<Done> checkSuspect(ReplicaRun run, String name) {
        Running running = running(run);
        return running.blocking(() -> NamedFile.find(run.files, run.folder.listedFiles(), name))
                .thenCompose(named -> {
                    if (named.isEmpty()) {
                        // No checkpoint names it yet, so replaying the log will write it again.
                        run.failed(new DamagedFileException(name, "a reader found it so"));
                        return Steps.done();
                    }
                    return running.scrub
                            .check(named.get(), services.catchUpPace().until(run.ending::isDone))
                            .thenApply(_ -> {
                                if (!run.ending.isDone()) {
                                    run.files.forget(name);
                                    run.suspects.remove(name);
                                }
                                return Done.DONE;
                            });
                });
    }

    private final class Running implements ReplicaScrub.Subject, Census.Subject {
        private final ReplicaRun run;
        private final ReplicaScrub scrub;
        private final Census census;

        /** The passes and the census may come to one file at once. */
        private final Map<FileRef, CompletableFuture<Boolean>> copying = new HashMap<>();

        Running(ReplicaRun run) {
            this.run = run;
            scrub = new ReplicaScrub(loop, run.folder, run.files, pacer, this);
            census = new Census(loop, run.folder, run.files, this);
        }

        @Override
        public boolean hasEnded() {
            return run.ending.isDone();
        }

        @Override
        public <T> CompletableFuture<T> blocking(Callable<T> work) {
            return run.copy(pacer, _ -> loop.blocking(work));
        }

        @Override
        public CompletableFuture<Done> scrubLog(Pacer.Pace pace) {
            return run.member.disk().scrub(pace);
        }

        @Override
        public CompletableFuture<Boolean> copyAgain(FileRef file) {
            CompletableFuture<Boolean> copy = copying.computeIfAbsent(file, this::copy);
            Futures.whenDone(copy, (_, _) -> copying.remove(file, copy));
            return copy;
        }

        private CompletableFuture<Boolean> copy(FileRef file) {
            return blocking(() -> run.folder.dropForeignLink(file))
                    .thenCompose(_ -> loop.blocking(() -> run.folder.hasNoRoomToReplace(file, services.space())))
                    .thenCompose(noRoom -> noRoom
                            ? CompletableFuture.completedFuture(FileCopier.Search.NONE)
                            : run.copy(services.catchUpPace(), copier -> copier.copyFromAny(file, 0)))
                    .thenApply(search -> {
                        run.files.forget(file.name());
                        if (search.copied()) {
                            scrub.copied(file);
                            census.copied(file);
                            services.incidents().repaired();
                            reportMend(file.name() + " was damaged, and has been copied again from another replica");
                        }
                        return search.copied();
                    });
        }

        /** The first stop lets the replica try to rebuild the file from its others. */
        @Override
        public CompletableFuture<?> stopIfCurable(NamedFile damaged) {
            FileRef file = damaged.file();
            return run.copy(services.catchUpPace(), copier -> {
                        long ownIndex =
                                Objects.requireNonNull(run.folder.checkpoint()).index();
                        // A checkpoint with the same part needs the file too, which saves reading all its parts.
                        return !run.recovered.gaveUpOn(damaged) && stoppedFor.add(file)
                                ? CompletableFuture.completedFuture(true)
                                : copier.hasCheckpointWithout(List.of(file, damaged.listed()), ownIndex);
                    })
                    .thenAccept(mayHelp -> {
                        if (mayHelp) {
                            run.failed(new DamagedFileException(file.name(), "no replica in reach has the same file"));
                        }
                    });
        }

        @Override
        public void reportMend(String what) {
            services.mends().add(run.shard, Derived.DAMAGED_FILE, what);
        }

        @Override
        public void reportUnrepaired(List<String> names) {
            report(Incidents.Finder.SCRUB, names);
        }

        @Override
        public void reportCensus(List<String> absent, boolean isUnderWay) {
            report(Incidents.Finder.CENSUS, absent);
            if (!hasEnded()) {
                run.setUnchecked(isUnderWay);
            }
        }

        private void report(Incidents.Finder finder, List<String> names) {
            if (!hasEnded()) {
                services.incidents().unrepaired(run.shard, finder, names);
            }
        }
    }
}
