package clickledger.cluster.raft;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * One of Ratis's requests, on our transport.
 *
 * @param data the data of an append's entries, which travels apart so that it is never copied into {@code proto}
 * @param commitIndex the leader's, which the request itself may have to understate
 * @param resumeIndex if above zero, the leader's log no longer reaches the follower's and can continue only from here
 */
@Format("ratis.raft-call")
record RaftCall(ShardId shard, Kind kind, byte[] proto, List<byte[]> data, long commitIndex, long resumeIndex)
        implements Request<RaftCall.Answer> {
    private static final int CATCH_UP_BYTES = 3 << 20;

    enum Kind {
        APPEND,
        HEARTBEAT,
        VOTE,
        STAND
    }

    /** @param fit whether the follower would make a good leader now */
    @Format("ratis.answer")
    record Answer(byte[] proto, long syncedIndex, boolean fit, boolean diskLow) {}

    static RaftCall ofAppend(
            ShardId shard, AppendEntriesRequestProto.Builder request, long commitIndex, long resumeIndex) {
        List<byte[]> data = new ArrayList<>();
        for (LogEntryProto.Builder entry : request.getEntriesBuilderList()) {
            if (entry.hasStateMachineLogEntry()) {
                data.add(SharedBytes.of(entry.getStateMachineLogEntry().getLogData()));
                entry.getStateMachineLogEntryBuilder().clearLogData();
            }
        }
        Kind kind = request.getEntriesCount() == 0 ? Kind.HEARTBEAT : Kind.APPEND;
        return new RaftCall(shard, kind, request.build().toByteArray(), data, commitIndex, resumeIndex);
    }

    AppendEntriesRequestProto append() throws IOException {
        AppendEntriesRequestProto.Builder request =
                AppendEntriesRequestProto.newBuilder().mergeFrom(proto);
        Iterator<byte[]> next = data.iterator();
        for (LogEntryProto.Builder entry : request.getEntriesBuilderList()) {
            if (entry.hasStateMachineLogEntry()) {
                entry.getStateMachineLogEntryBuilder().setLogData(UnsafeByteOperations.unsafeWrap(next.next()));
            }
        }
        return request.build();
    }

    @Override
    public Lane lane() {
        if (kind != Kind.APPEND) {
            return Lane.URGENT;
        }
        // A follower that catches up must not delay the clicks that go to its node.
        boolean catchingUp =
                data.size() > 1 && data.stream().mapToInt(bytes -> bytes.length).sum() >= CATCH_UP_BYTES;
        return catchingUp ? Lane.BULK : Lane.DATA;
    }
}
