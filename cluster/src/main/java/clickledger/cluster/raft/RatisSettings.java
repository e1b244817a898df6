package clickledger.cluster.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults. */
final class RatisSettings {
    private RatisSettings() {}

    /** @param eager whether this member should stand first, so that a starting cluster's leaders are spread */
    static RaftProperties of(Path storageDir, boolean eager) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new TransportRpc.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDir.toFile()));
        elections(properties, eager);
        Log.setLogMetadataEnabled(properties, false);
        Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.setStagingCatchupGap(properties, 50);
        RaftServerConfigKeys.setStagingTimeout(properties, ms(3000));
        return properties;
    }

    private static void elections(RaftProperties properties, boolean eager) {
        Rpc.setTimeoutMin(properties, ms(RaftTiming.MIN_ELECTION_MS));
        Rpc.setTimeoutMax(properties, ms(RaftTiming.MAX_ELECTION_MS));
        long firstMs = eager ? RaftTiming.MIN_ELECTION_MS / 2 : RaftTiming.MAX_ELECTION_MS;
        Rpc.setFirstElectionTimeoutMin(properties, ms(firstMs));
        Rpc.setFirstElectionTimeoutMax(properties, ms(firstMs + firstMs / 2));
        LeaderElection.setLeaderStepDownWaitTime(properties, ms(RaftTiming.MAX_ELECTION_MS));
        // A change names one new voter at most, but that is half of a group that grows from one to two.
        LeaderElection.setMemberMajorityAdd(properties, true);
    }

    private static TimeDuration ms(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
