package clickledger.server.admin.health;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static clickledger.server.http.FakeCluster.node;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.aside.SetAside;
import clickledger.cluster.host.Doubts;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.members.Roster;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.model.Birth;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.Partitions;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.PeriodStatus;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.Id;
import clickledger.server.http.Values;
import clickledger.server.ingest.GatewayReport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test spoils a healthy survey in one way. */
class HealthTest {
    private static final ClusterSpec SPEC = new ClusterSpec(
            "test", NOW_MS, false, FakeCluster.SPEC.calendar(), "USD", 2, 3, 3, ClusterSpec.Salting.HOT, 1, 1000);

    private final List<NodeView> nodes = new ArrayList<>();
    private final Map<ShardId, ClickShardStatus> clicks = new HashMap<>();
    private final Map<ShardId, CountReads.Status> ledgers = new HashMap<>();
    private final Map<Integer, Detours.Report> detours = new HashMap<>();
    private final Map<Integer, HostReport> hosts = new HashMap<>();
    private final Map<Integer, GatewayReport> gateways = new HashMap<>();
    private final Map<Integer, SideDisks.Report> sideDisks = new HashMap<>();
    private final Map<Integer, Doubts.Report> doubts = new HashMap<>();
    private PeriodStatus nextSeal =
            new PeriodStatus(SPEC.firstPeriod(), PeriodStatus.State.OPEN, List.of("its cut"), null);
    private final Map<Integer, SetAside.Report> setAside = new HashMap<>();
    private final List<Birth> fenced = new ArrayList<>();
    private Integer replicas = 3;

    @BeforeEach
    void allIsWell() {
        for (int i = 0; i < 3; i++) {
            nodes.add(node(i + 1, State.READY, i == 0));
            clicks.put(ShardId.click(i), click(NOW_MS - 500, null));
            ledgers.put(ShardId.ledger(i), ledger(12_000, 500));
            hosts.put(
                    i + 1,
                    new HostReport(
                            50L << 30, 1L << 30, false, true, 2, 1, List.of(), List.of(), List.of(), false, false, 0));
            gateways.put(i + 1, new GatewayReport(70, false));
        }
    }

    private static ClickShardStatus click(long stampMs, String refusing, ClickShardStatus.HotAd... hot) {
        ClickShardStatus.Counters counters = new ClickShardStatus.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        return new ClickShardStatus(true, stampMs, counters, List.of(hot), 0, 0, 0, 0, 0, 0, 0, refusing);
    }

    private static CountReads.Status ledger(long lagMs, long secondSourceLagMs) {
        SourcePosition fresh = new SourcePosition(1, NOW_MS, 0);
        List<SourcePosition> sources = List.of(fresh, new SourcePosition(1, NOW_MS - secondSourceLagMs, 0), fresh);
        return new CountReads.Status(NOW_MS - lagMs, ByShard.inIdOrder(sources), 0, 0, 0, 0, 0, 0, 0, 0);
    }

    private Health health() {
        Survey.Progress progress = new Survey.Progress(SPEC, SPEC.initialMap(), nodes, NOW_MS, null, nextSeal, ledgers);
        return Health.of(
                new Survey(
                        progress,
                        new Survey.Details(
                                replicas == null ? null : Roster.forNewNode(replicas, List.of()),
                                fenced,
                                clicks,
                                hosts,
                                gateways,
                                sideDisks,
                                setAside,
                                Map.of(),
                                doubts,
                                Map.of(),
                                Map.of(),
                                detours,
                                null)),
                Upgrade.of(List.of(), Map.of()),
                1);
    }

    private List<String> problems() {
        List<String> problems = health().checks().stream()
                .flatMap(
                        check -> check.problems().stream().map(problem -> Values.nameOf(check.name()) + ": " + problem))
                .toList();
        assertThat(health().healthy()).isEqualTo(problems.isEmpty());
        return problems;
    }

    @Test
    void aBadLinkIsNamedAndNoNodeIsBlamed() {
        detours.put(2, new Detours.Report(List.of(new Detours.Detour(1, 3, Detours.Cause.SLOW))));

        assertThat(health().badLinks()).containsExactly(new Health.BadLink(2, 1, 3, Detours.Cause.SLOW));
        assertThat(problems()).isEmpty();
    }

    @Test
    void pastTroubleIsNoProblem() {
        assertThat(problems()).isEmpty();
    }

    @Test
    void oneNodeDownOnlyCostsReplication() {
        nodes.set(2, node(3, State.DOWN, false));
        assertThat(problems())
                .containsExactly(
                        "replicated: node 3 is down",
                        "replicated: only 2 of 3 replicas serve: click-0, click-1, click-2, ledger-0, ledger-1, ledger-2, control-0");
    }

    @Test
    void aNodeThatHasJustStoppedIsNotTakenForHealthy() {
        hosts.remove(3);
        assertThat(problems()).containsExactly("replicated: node 3 doesn't answer");
    }

    @Test
    void withoutAQuorumEachShardNamesTheNodesThatItLacks() {
        nodes.replaceAll(view -> node(view.member().id(), view.member().id() == 1 ? State.READY : State.DOWN, false));
        clicks.clear();
        ledgers.clear();
        nextSeal = null;
        replicas = null;
        assertThat(problems())
                .contains(
                        "accepting: click-1 has no leader; it lacks nodes 2, 3",
                        "fresh: ledger-2 has no leader; it lacks nodes 2, 3",
                        "sealing: control-0 has no leader; it lacks nodes 2, 3");
    }

    @Test
    void aRestartedSurvivorIsNotLackingButAnEmptiedNodeIs() {
        ShardId shard = ShardId.click(1);
        nodes.replaceAll(view -> new NodeView(
                view.member(),
                State.CATCHING_UP,
                List.of(
                        view.member().id() == 1
                                ? new ReplicaReport(shard, false, false, 4, 90, List.of(1, 2, 3))
                                : new ReplicaReport(shard, false, false, 0, -1, List.of()))));
        clicks.clear();
        assertThat(problems()).contains("accepting: click-1 has no leader; it lacks nodes 2, 3");
    }

    @Test
    void aShardOrNodeThatRefusesSaysWhy() {
        clicks.put(ShardId.click(0), click(NOW_MS, "is waiting for its archive to catch up"));
        clicks.put(ShardId.click(1), click(NOW_MS - 9_000, null));
        clicks.remove(ShardId.click(2));
        gateways.put(2, new GatewayReport(71, true));
        assertThat(problems())
                .containsExactly(
                        "accepting: click-0 refuses writes: it is waiting for its archive to catch up",
                        "accepting: click-1 has stored nothing for 9 s",
                        "accepting: click-2 doesn't answer; node 1 leads it",
                        "accepting: node 2 refuses writes, because the click shards don't keep up");
    }

    @Test
    void idsThatAreFencedCountBeforeTheMapHasTheirShard() {
        ShardId parent = ShardId.click(0);
        fenced.add(new Birth(
                parent, ShardId.click(3), SPEC.initialMap().rangeOf(parent), Partitions.firstKey(1), NOW_MS, 0, 1));

        assertThat(problems())
                .containsExactly(
                        "accepting: click-0 has given click ids to click-3, which doesn't serve them yet; run: clickledger nodes",
                        "accepting: click-3 has no leader",
                        "replicated: no replica serves: click-3");

        clicks.put(ShardId.click(3), click(NOW_MS, null));
        assertThat(problems()).noneMatch(problem -> problem.startsWith("accepting"));
    }

    @Test
    void aMachinesDiskClockAndDamageAreNamed() {
        hosts.put(
                2,
                new HostReport(
                        900L << 20,
                        1L << 30,
                        true,
                        false,
                        0,
                        0,
                        List.of("click-0/a.parquet"),
                        List.of(),
                        List.of(),
                        true,
                        true,
                        0));
        assertThat(problems())
                .containsExactly(
                        "replicated: node 2 has 900 MiB of disk left, and disk.reserve is 1024 MiB",
                        "replicated: node 2 can't lead, because its clock is more than 2 s from the others'",
                        "replicated: node 2 gets no answer from its cold disk",
                        "replicated: node 2 is still checking that all its old files are there",
                        "replicated: node 2 has missing or damaged files that no other replica has given yet: click-0/a.parquet");
    }

    @Test
    void aFullColdOrConfigurationDiskIsNamed() {
        SideDisks.Space roomy = new SideDisks.Space(SideDisks.Use.COLD, "/cold", 1L << 40, false);
        sideDisks.put(
                1,
                new SideDisks.Report(
                        List.of(new SideDisks.Space(SideDisks.Use.CONFIG, "/etc/c", 0, true), roomy), null));
        sideDisks.put(
                3,
                new SideDisks.Report(
                        List.of(new SideDisks.Space(SideDisks.Use.COLD, "/cold", 8192, true)),
                        "its cold disk lacks /a"));
        assertThat(problems())
                .containsExactly(
                        "replicated: node 1 has 0 KiB left on its configuration disk, /etc/c",
                        "replicated: node 3 has 8 KiB left on its cold disk, /cold",
                        "replicated: node 3 can't move old files, because its cold disk lacks /a");
    }

    @Test
    void anOldWatermarkIsBlamedOnItsSourceOrOnItself() {
        ledgers.put(ShardId.ledger(0), ledger(600_000, 600_000));
        ledgers.put(ShardId.ledger(1), ledger(45_000, 500));
        assertThat(problems())
                .containsExactly(
                        "fresh: ledger-0 is 10 min behind, waiting for batches from click-1",
                        "fresh: ledger-1 is 45 s behind, with revisions waiting to be published");
    }

    @Test
    void aLateSealSaysWhatItWaitsFor() {
        nextSeal = new PeriodStatus(SPEC.firstPeriod() - 1, PeriodStatus.State.CLOSING, List.of("ledger-1"), null);
        assertThat(problems()).containsExactly("sealing: 2027-01-04 is 345 min past its cut, and waits for ledger-1");
    }

    @Test
    void aHotAdHasTheMeanShareOfItsSaltsThoughAShardHasNotNoticedIt() {
        clicks.put(ShardId.click(0), click(NOW_MS, null, new ClickShardStatus.HotAd(17, 4, 0.5)));
        clicks.put(ShardId.click(2), click(NOW_MS, null, new ClickShardStatus.HotAd(17, 4, 0.25)));
        assertThat(health().hotAds())
                .containsExactly(new Health.HotAd(
                        new Id(17),
                        new Id(4),
                        0.375,
                        List.of(new Health.Salt("click-0", 0.5), new Health.Salt("click-2", 0.25))));
    }

    @Test
    void theLastWeeksMendsAreListedAndAreNoProblem() {
        Instant recently = Instant.ofEpochMilli(System.currentTimeMillis() - 1000);
        List<HostReport.Mended> mends = List.of(
                new HostReport.Mended(
                        ShardId.click(0),
                        "id_index",
                        9,
                        recently.minus(Duration.ofDays(8)).toEpochMilli(),
                        "old"),
                new HostReport.Mended(ShardId.ledger(1), "roll_up", 2, recently.toEpochMilli(), "new"));
        hosts.put(
                3,
                new HostReport(50L << 30, 1L << 30, false, true, 0, 0, List.of(), mends, List.of(), false, false, 0));
        assertThat(health().mends()).containsExactly(new Health.Mend("ledger-1", 3, "roll_up", 2, recently, "new"));
        assertThat(problems()).isEmpty();
    }

    @Test
    void rowsThatAreSetAsideAreNamedWithTheCommand() {
        SetAside.Item item = new SetAside.Item(7, "click-1", "data/click-1/log.aside/7", 300L, null);
        setAside.put(2, new SetAside.Report(List.of(item), 0, false, SetAside.Resent.NONE));
        assertThat(problems())
                .containsExactly("replicated: node 2 has set aside rows that may have been confirmed, of click-1;"
                        + " run: clickledger set-aside resend");
    }

    @Test
    void aNodeInDoubtIsNamedWithTheCommandAndItsRisk() {
        doubts.put(1, new Doubts.Report(List.of()));
        doubts.put(2, new Doubts.Report(List.of(ShardId.click(1), ShardId.CONTROL)));
        assertThat(problems())
                .singleElement()
                .asString()
                .startsWith("replicated: node 2 ")
                .contains("click-1, control-0", "clickledger nodes trust 2", "can lose confirmed clicks");
    }

    @Test
    void aHaltedReplicaIsNamedWithItsReason() {
        List<HostReport.Halt> halts =
                List.of(new HostReport.Halt(ShardId.ledger(1), "it cannot decode its checkpoint"));
        hosts.put(
                3,
                new HostReport(50L << 30, 1L << 30, false, true, 0, 0, List.of(), List.of(), halts, false, false, 0));
        assertThat(problems())
                .containsExactly(
                        "replicated: node 3 can't run ledger-1, and no replica in reach has a state for it to copy: it cannot decode its checkpoint");
    }
}
