package clickledger.faults.rig;

import clickledger.support.Release;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;

/** The cluster that a trial starts with. Segments and logs are small, so that rolling, trimming and copying all happen. */
public final class TrialCluster {
    /** What is done to the cluster while the clients run. */
    public interface Script {
        void run(Trial trial) throws Exception;
    }

    final String name;
    final long seed;
    final Map<String, String> settings = new HashMap<>(Map.of(
            "segment.rows", "2000",
            "log.keep", "1m",
            "memory.heap", "512m",
            "memory.ids", "32m",
            "recount.threads", "1",
            "recount.memory", "256m",
            "disk.reserve", "64m"));
    int nodes = 3;
    List<String> zones = List.of();
    IntBinaryOperator roundTripMs = (_, _) -> 0;
    Instant manualClock = Instant.parse("2027-01-05T23:57:00Z");
    Duration grace = Duration.ofMinutes(6 * 60 + 15);
    int diskMib;
    boolean plantsBugs;
    boolean tls;
    Release creator;

    /** Most nodes live for seconds, in which the optimising compiler would only take cores from them. */
    List<String> jvmOptions = List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");

    public TrialCluster(String name, long seed) {
        this.name = name;
        this.seed = seed;
    }

    public TrialCluster nodes(int count) {
        nodes = count;
        return this;
    }

    /** Takes each node's zone, and the round trip between any two nodes. */
    public TrialCluster inZones(List<String> ofNodes, IntBinaryOperator betweenMs) {
        zones = ofNodes;
        roundTripMs = betweenMs;
        return nodes(ofNodes.size());
    }

    public TrialCluster set(String setting, String value) {
        settings.put(setting, value);
        return this;
    }

    public TrialCluster grace(Duration length) {
        grace = length;
        return set("billing.grace", length.toSeconds() + "s");
    }

    public TrialCluster startingAt(String time) {
        manualClock = Instant.parse(time);
        return this;
    }

    public TrialCluster onTheRealClock() {
        manualClock = null;
        return this;
    }

    /** Its nodes take it for a cluster of separate machines, whose time no single click can pull. Its network can't be cut. */
    public TrialCluster asInProduction() {
        tls = true;
        return this;
    }

    /** All nodes begin on that release. Their network can't be cut, and their clocks not shifted. */
    public TrialCluster createdBy(Release release) {
        creator = release;
        return this;
    }

    public TrialCluster onSmallDisks(int sizeMib) {
        diskMib = sizeMib;
        return this;
    }

    /** With the JVM as in production. */
    public TrialCluster atFullSpeed() {
        jvmOptions = List.of("-XX:ActiveProcessorCount=4");
        return this;
    }

    public TrialCluster withPlantedBugs() {
        plantsBugs = true;
        return this;
    }

    /** Fails unless the cluster recovers from the script and its history keeps every promise. */
    public Trial.Result check(Script script) throws Exception {
        return Trial.run(this, script, true);
    }

    /** The same, but leaves judging the history to the caller. */
    public Trial.Result observe(Script script) throws Exception {
        return Trial.run(this, script, false);
    }
}
