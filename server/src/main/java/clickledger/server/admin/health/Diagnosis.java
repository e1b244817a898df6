package clickledger.server.admin.health;

import clickledger.cluster.aside.SetAside;
import clickledger.cluster.host.Doubts;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.net.Peers;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.ledger.CountReads;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.Birth;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.PeriodStatus;
import clickledger.server.ingest.GatewayReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers an operator's questions from a survey. Each problem is a sentence that names the shard or node. */
final class Diagnosis {
    /** Twice the promised freshness. */
    private static final long MAX_LAG_MS = 30_000;
    /** A shard stamps a tick twice a second, and the survey itself takes up to one. */
    private static final long MAX_SILENCE_MS = 5_000;
    /** Twice what a full-size day may take. */
    private static final long MAX_SEAL_DELAY_MS = 30 * 60_000;

    private static final int MAX_NAMED_FILES = 3;

    private final Survey.Progress progress;
    private final Survey.Details details;

    enum Question {
        ACCEPTING,
        REPLICATED,
        FRESH,
        SEALING,
        /** Only of a cluster that backs itself up. */
        BACKUP,
        /** Only of a cluster that keeps old days in buckets. */
        OFFLOAD
    }

    record Check(Question name, boolean ok, List<String> problems) {
        Check(Question name, List<String> problems) {
            this(name, problems.isEmpty(), problems);
        }
    }

    private Diagnosis(Survey survey) {
        progress = survey.progress();
        details = survey.details();
    }

    static List<Check> of(Survey survey) {
        Diagnosis diagnosis = new Diagnosis(survey);
        List<Check> checks = new ArrayList<>(List.of(
                new Check(Question.ACCEPTING, diagnosis.accepting()),
                new Check(Question.REPLICATED, diagnosis.replicated()),
                new Check(Question.FRESH, diagnosis.fresh()),
                new Check(Question.SEALING, diagnosis.sealing())));
        BackupHealth backup = BackupHealth.of(survey);
        if (backup != null) {
            checks.add(new Check(Question.BACKUP, backup.problems()));
        }
        OffloadHealth offload = OffloadHealth.of(survey);
        if (offload != null) {
            checks.add(new Check(Question.OFFLOAD, offload.problems()));
        }
        return checks;
    }

    private List<String> accepting() {
        List<String> problems = new ArrayList<>();
        for (Birth birth : details.fenced()) {
            if (!details.clicks().containsKey(birth.child())) {
                problems.add(birth.parent() + " has given click ids to " + birth.child()
                        + ", which doesn't serve them yet; run: clickledger nodes");
            }
        }
        for (ShardId shard : withFenced(progress.shardMap().clickShards())) {
            ClickShardStatus status = details.clicks().get(shard);
            if (status == null || !status.leading()) {
                problems.add(leaderless(shard));
            } else if (status.refusing() != null) {
                problems.add(shard + " refuses writes: it " + status.refusing());
            } else if (behindMs(status.stampMs()) > MAX_SILENCE_MS) {
                problems.add(shard + " has stored nothing for " + inWords(behindMs(status.stampMs())));
            }
        }
        ClockStatus clock = progress.clock();
        if (clock != null && clock.lagMs() > ClickRules.MAX_AHEAD_MS) {
            problems.add("clicks at the machines' time get retry, because " + apart(clock));
        }
        for (Peers.NodeView node : progress.nodes()) {
            CertificateWatch.Report certificate =
                    details.certificates().get(node.member().id());
            if (certificate != null && certificate.problem() != null) {
                problems.add("clients refuse node " + node.member().id() + ", because its certificate "
                        + certificate.problem());
            }
            GatewayReport gateway = details.gateways().get(node.member().id());
            if (gateway != null && gateway.refusing()) {
                problems.add("node " + node.member().id() + " refuses writes, because the click shards don't keep up");
            }
        }
        return problems;
    }

    private List<String> replicated() {
        List<String> problems = new ArrayList<>();
        // A lost node counts only by the replicas that have yet to be made good.
        progress.nodes().stream()
                .filter(node -> node.state() != Peers.State.DOWN
                        || !details.hasLost(node.member().id()))
                .forEach(node -> addNodeProblems(node, problems));
        // Shards that lack the same replicas are named together, or one dead node would fill a screen.
        addByShard(this::shortfall, problems);
        addByShard(shard -> OldDayCopies.of(shard, progress.nodes()).shortfall(), problems);
        return problems;
    }

    private void addByShard(Function<ShardId, String> problem, List<String> problems) {
        withFenced(progress.shardMap().allShards()).stream()
                .collect(Collectors.groupingBy(problem, TreeMap::new, Collectors.toList()))
                .forEach((shortfall, shards) -> {
                    if (!shortfall.isEmpty()) {
                        problems.add(shortfall + ": " + listed(shards));
                    }
                });
    }

    private List<ShardId> withFenced(List<ShardId> ofMap) {
        return Stream.concat(ofMap.stream(), details.fenced().stream().map(Birth::child))
                .toList();
    }

    private void addNodeProblems(Peers.NodeView view, List<String> problems) {
        String node = "node " + view.member().id();
        switch (view.state()) {
            case DOWN -> problems.add(node + " is down");
            case CATCHING_UP -> problems.add(node + " is catching up");
            case READY -> {}
        }
        Doubts.Report doubts = details.doubts().get(view.member().id());
        if (doubts != null && !doubts.shards().isEmpty()) {
            problems.add(node + " can't tell whether its disk is an old copy, so it doesn't vote in "
                    + listed(doubts.shards()) + "; bring another node back. Or, if you know that it is no copy, run:"
                    + " clickledger nodes trust " + view.member().id()
                    + " (on an old copy that can lose confirmed clicks)");
        }
        HostReport host = details.hosts().get(view.member().id());
        if (host == null) {
            // Its last heartbeat outlives it, and a rolling restart must not take that for its return.
            if (view.state() == Peers.State.READY) {
                problems.add(node + " doesn't answer");
            }
            return;
        }
        if (host.diskLow()) {
            problems.add(node + " has " + (host.diskFreeBytes() >> 20) + " MiB of disk left, and disk.reserve is "
                    + (host.diskReserveBytes() >> 20) + " MiB");
        }
        for (SideDisks.Space disk : details.sideDisksOf(view.member().id())) {
            if (disk.low()) {
                problems.add(node + " has " + (disk.freeBytes() >> 10) + " KiB left on "
                        + switch (disk.use()) {
                            case CONFIG -> "its configuration disk, ";
                            case COLD -> "its cold disk, ";
                        }
                        + disk.path());
            }
        }
        SideDisks.Report disks = details.sideDisks().get(view.member().id());
        if (disks != null && disks.coldAbsence() != null) {
            problems.add(node + " can't move old files, because " + disks.coldAbsence());
        }
        if (!host.clockAgrees() && !progress.spec().manualClock()) {
            problems.add(node + " can't lead, because its clock is more than 2 s from the others'");
        }
        host.halts()
                .forEach(halt -> problems.add(node + " can't run " + halt.shard()
                        + ", and no replica in reach has a state for it to copy: " + halt.reason()));
        SetAside.Report aside = details.setAside().get(view.member().id());
        if (aside != null && !aside.items().isEmpty()) {
            problems.add(node + " has set aside rows that may have been confirmed, of "
                    + listed(aside.items().stream()
                            .map(SetAside.Item::shard)
                            .distinct()
                            .sorted()
                            .toList())
                    + "; run: clickledger set-aside resend");
        }
        CertificateWatch.Report certificate =
                details.certificates().get(view.member().id());
        if (certificate != null && certificate.refusal() != null) {
            problems.add(node + " keeps its old certificates, and may not come back from a restart: "
                    + certificate.refusal());
        }
        if (host.coldDiskHangs()) {
            problems.add(node + " gets no answer from its cold disk");
        }
        if (host.oldBytesLeft() > 0) {
            problems.add(node + " has " + Math.ceilDiv(host.oldBytesLeft(), 1 << 20) + " MiB of old days left to copy");
        }
        if (host.checksFiles()) {
            problems.add(node + " is still checking that all its old files are there");
        }
        List<String> damaged = host.damagedFiles();
        if (!damaged.isEmpty()) {
            problems.add(node + " has missing or damaged files that no other replica has given yet: "
                    + listed(damaged.subList(0, Math.min(MAX_NAMED_FILES, damaged.size())))
                    + (damaged.size() > MAX_NAMED_FILES ? " and more" : "")
                    + damaged.stream()
                            .filter(ArchiveNames::isOfADay)
                            .max(Comparator.naturalOrder())
                            .map(manifest -> "; while all replicas lack " + manifest
                                    + ", no period is sealed whose recount reaches back to that day")
                            .orElse(""));
        }
    }

    /** Empty if the shard has all its replicas. A voter that is being added or removed is no shortfall. */
    private String shortfall(ShardId shard) {
        ShardView view = ShardView.of(shard, progress.nodes());
        int wanted =
                details.replicas() != null ? details.replicas() : view.voters().size();
        if (view.servingVoters() == 0) {
            return "no replica serves";
        }
        return view.servingVoters() < wanted
                ? "only " + view.servingVoters() + " of " + wanted + " replicas serve"
                : "";
    }

    private List<String> fresh() {
        List<String> problems = new ArrayList<>();
        ClockStatus clock = progress.clock();
        if (clock != null && Math.abs(clock.lagMs()) > MAX_LAG_MS) {
            problems.add(apart(clock));
        }
        for (ShardId shard : progress.shardMap().ledgerShards()) {
            CountReads.Status status = progress.ledgers().get(shard);
            if (status == null) {
                problems.add(leaderless(shard));
            } else if (behindMs(status.watermarkMs()) > MAX_LAG_MS) {
                problems.add(
                        shard + " is " + inWords(behindMs(status.watermarkMs())) + " behind, " + heldBackBy(status));
            }
        }
        return problems;
    }

    private static String apart(ClockStatus clock) {
        boolean behind = clock.lagMs() > 0;
        return "the cluster time is " + inWords(Math.abs(clock.lagMs())) + (behind ? " behind" : " ahead of")
                + " the machines' clocks; if they are right, "
                + clock.nextStep()
                        .map(step -> "move it in steps, each once the senders' backlogs are through or get retry."
                                + " For the next, run: clickledger clock --confirm " + step)
                        .orElse("run: clickledger clock --confirm TIME");
    }

    private String heldBackBy(CountReads.Status ledger) {
        List<ShardId> sources = new ArrayList<>();
        for (ShardId source : ledger.sources().shards(ShardId.Kind.CLICK)) {
            if (behindMs(ledger.sources().get(source).throughMs()) > MAX_LAG_MS / 2) {
                sources.add(source);
            }
        }
        return sources.isEmpty()
                ? "with revisions waiting to be published"
                : "waiting for batches from " + listed(sources);
    }

    private List<String> sealing() {
        PeriodStatus next = progress.nextSeal();
        if (next == null) {
            return List.of(leaderless(ShardId.CONTROL));
        }
        long delayMs = behindMs(progress.spec().calendar().cutMs(next.period()));
        return delayMs <= MAX_SEAL_DELAY_MS
                ? List.of()
                : List.of(BillingCalendar.name(next.period()) + " is " + inWords(delayMs)
                        + " past its cut, and waits for " + String.join("; ", next.waitingFor()));
    }

    private String leaderless(ShardId shard) {
        ShardView view = ShardView.of(shard, progress.nodes());
        if (view.leader() != null) {
            return shard + " doesn't answer; node " + view.leader() + " leads it";
        }
        List<Integer> missing = view.voters().stream()
                .filter(voter -> !view.present().contains(voter))
                .sorted()
                .toList();
        return shard + " has no leader"
                + (missing.isEmpty() ? "" : "; it lacks node" + (missing.size() > 1 ? "s " : " ") + listed(missing));
    }

    /** Zero if the cluster time is unknown, which is reported as a problem of its own. */
    private long behindMs(long timeMs) {
        return progress.nowMs() == null ? 0 : progress.nowMs() - timeMs;
    }

    private static String inWords(long ms) {
        long seconds = ms / 1_000;
        return seconds < 180 ? seconds + " s" : seconds / 60 + " min";
    }

    private static String listed(List<?> things) {
        return things.stream().map(Object::toString).collect(Collectors.joining(", "));
    }
}
