package clickledger.faults.rig;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.Certificates;
import clickledger.faults.checks.BrokenRules;
import clickledger.faults.clients.ClusterTime;
import clickledger.faults.clients.Endpoint;
import clickledger.faults.clients.ManualTime;
import clickledger.faults.clients.Recorder;
import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.clients.WallTime;
import clickledger.faults.history.Aftermath;
import clickledger.faults.history.ClientHistory;
import clickledger.faults.history.HistoryEvent;
import clickledger.faults.history.ModelCalendar;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionTimeoutException;
import tools.jackson.databind.JsonNode;

/** One run of a scenario: real processes, recording clients, a script of faults, recovery, a last seal and the checks. */
public final class Trial {
    /** Longer than a write may take, so that requests both begin and end within an outage. */
    private static final long OUTAGE_MS = 7000;

    public record Result(ClientHistory history, Aftermath aftermath) {
        public BrokenRules findings() {
            return BrokenRules.of(history, aftermath);
        }
    }

    public final Random random;
    public final ModelCalendar billing;
    public final ClusterTime time;
    public final Recorder clients;
    public final Machines machines;

    private final Path folder;
    private final List<String> notes = new ArrayList<>();
    private final HttpClient http;

    private Trial(TrialCluster scenario, Path folder) throws IOException {
        this.folder = folder;
        random = new Random(scenario.seed);
        billing = new ModelCalendar(
                ZoneId.of(scenario.settings.getOrDefault("billing.zone", "UTC")), scenario.grace.toMillis());
        time = scenario.manualClock == null ? new WallTime(this::shiftAllClocks) : new ManualTime(scenario.manualClock);
        clients = new Recorder(scenario.seed, billing, time);
        machines = new Machines(scenario, folder, this::note);
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (scenario.tls) {
            builder.sslContext(
                    Certificates.trusting(machines.node(1).configDir().resolve(Certificates.AUTHORITY_FILE)));
        }
        http = builder.build();
    }

    static Result run(TrialCluster scenario, TrialCluster.Script script, boolean judge) throws Exception {
        Path folder = Files.createDirectories(Path.of("target", "faults", scenario.name))
                .toRealPath();
        Disks.empty(folder);
        Trial trial = new Trial(scenario, folder);
        Result result;
        try (Machines _ = trial.machines;
                Recorder _ = trial.clients) {
            result = trial.playOrTellState(script);
            if (judge) {
                BrokenRules findings = result.findings();
                assertThat(findings.broken())
                        .withFailMessage(findings::toString)
                        .isEmpty();
            }
        } catch (Exception | AssertionError e) {
            trial.clients.history().save(folder.resolve("history.txt.gz"));
            throw new AssertionError(
                    "%s, seed %d: %s%nThe history, the archive and the nodes' logs and disks are in %s. The faults were:%n%s"
                            .formatted(scenario.name, scenario.seed, e, folder, String.join("\n", trial.notes)),
                    e);
        } finally {
            trial.http.shutdownNow();
        }
        Disks.empty(folder);
        System.out.println(scenario.name + ": " + result.history().summary());
        return result;
    }

    public void note(String text) {
        notes.add(Instant.now() + " " + text);
        clients.add(new HistoryEvent.Note(System.nanoTime(), notes.getLast()));
    }

    /** An empty place for a script's own files. */
    public Path scratch(String name) {
        return folder.resolve(name);
    }

    public Endpoint endpoint(int node) throws IOException {
        return new Endpoint(node, machines.node(node).url(), machines.token(), http);
    }

    /** Waits until each of these nodes has confirmed new clicks, and lets traffic flow for a moment. */
    public void expectService(int... nodes) {
        clients.awaitConfirmations(nodes);
        note("confirming " + Arrays.toString(nodes));
        RecoveryWait.hold(500 + random.nextInt(1500));
    }

    /** Keeps things as they are for a while, in which these nodes must confirm no write and show no figure. */
    public void expectOutage(int... nodes) {
        expectRefusal(true, nodes);
    }

    /** The same for clicks alone. */
    public void expectNoRoom(int... nodes) {
        expectRefusal(false, nodes);
    }

    /** Heals the network, starts these nodes, and waits until all are ready, vote in all their shards, and serve. */
    public void recover(int... down) throws IOException {
        machines.heal();
        machines.start(down);
        machines.awaitReady(machines.all());
        RecoveryWait.until("every shard has all its replicas", this::isWhole);
        expectService(machines.all());
    }

    /** Moves the cluster's time to the next cut, and gives the period that it closes. */
    public LocalDate cut() {
        LocalDate period = billing.period(time.latestMs() - billing.graceMs());
        note("cut of " + period);
        time.moveTo(billing.cutMs(period));
        return period;
    }

    /** Names the version of the nodes that it finds, and the next if another change comes first. */
    public JsonNode changeNodes(int node, String path, String body) {
        note(path + " " + body);
        return RecoveryWait.answer(path, () -> {
            JsonNode version = endpoint(node).get("/v1/nodes").required("version");
            return endpoint(node)
                    .order(
                            path,
                            "{\"version\": " + version + ", " + body.strip().substring(1));
        });
    }

    /** The shards as a node's status lists them. */
    public List<JsonNode> shards(int node) {
        return RecoveryWait.answer("a status", () -> endpoint(node).get("/v1/status"))
                .required("shards")
                .valueStream()
                .toList();
    }

    /** A cluster that is stuck can say why only while its nodes still run. */
    private Result playOrTellState(TrialCluster.Script script) throws Exception {
        try {
            return play(script);
        } catch (ConditionTimeoutException e) {
            for (int node : machines.all()) {
                try {
                    machines.logThreads(node);
                    Files.writeString(
                            folder.resolve("health-" + node + ".json"),
                            endpoint(node).get("/v1/health").toPrettyString());
                } catch (IOException | NoSuchElementException silent) {
                    e.addSuppressed(silent);
                }
            }
            throw e;
        }
    }

    private Result play(TrialCluster.Script script) throws Exception {
        machines.start(machines.all());
        machines.found();
        machines.awaitReady(machines.all());
        for (int node : machines.all()) {
            clients.attach(endpoint(node));
        }
        expectService(machines.all());
        script.run(this);
        recover();
        Aftermath aftermath = clients.settle(folder.resolve("archive"));
        return new Result(clients.history(), aftermath);
    }

    private boolean isWhole() {
        int[] nodes = machines.all();
        int replicas = shards(nodes[0]).stream()
                .mapToInt(shard -> shard.required("voters").size())
                .max()
                .orElseThrow();
        return Arrays.stream(nodes)
                .allMatch(node -> shards(node).stream()
                        .allMatch(shard -> shard.required("voters").size() == replicas
                                && shard.required("serving").size() == replicas));
    }

    private void expectRefusal(boolean readsToo, int... nodes) {
        Set<Integer> refusing = Arrays.stream(nodes).boxed().collect(Collectors.toSet());
        long fromNs = System.nanoTime();
        RecoveryWait.hold(OUTAGE_MS);
        clients.awaitAnswers(fromNs, nodes);
        clients.add(new HistoryEvent.Outage(fromNs, System.nanoTime(), refusing, readsToo));
    }

    private void shiftAllClocks(long shiftMs) {
        machines.shiftClocks(shiftMs, machines.all());
    }
}
