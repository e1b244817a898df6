package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs our transport into one Ratis server, in place of gRPC. */
final class TransportRpc implements ServerFactory, RaftServerRpc {
    private static final String PARAMETER = "rpc";

    final RaftNetwork network;
    final ShardId shard;
    final RaftOwner owner;
    final DiskLog log;
    final Set<FollowerLink> links = ConcurrentHashMap.newKeySet();
    private final Supplier<DirectLead> lead;
    private volatile long canvassedMs = Elapsed.nowMs();

    /** Ratis makes this by reflection, from its name. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER, TransportRpc.class);
        }
    }

    TransportRpc(RaftNetwork network, ShardId shard, RaftOwner owner, DiskLog log, Supplier<DirectLead> lead) {
        this.network = network;
        this.shard = shard;
        this.owner = owner;
        this.log = log;
        this.lead = lead;
    }

    /** When this member last asked for a vote. */
    long canvassedMs() {
        return canvassedMs;
    }

    Parameters asParameters() {
        Parameters parameters = new Parameters();
        parameters.put(PARAMETER, this, TransportRpc.class);
        return parameters;
    }

    CompletableFuture<RaftCall.Answer> send(int node, RaftCall call) {
        long timeoutMs =
                call.kind() == RaftCall.Kind.APPEND ? RaftTiming.APPEND_TIMEOUT_MS : RaftTiming.URGENT_TIMEOUT_MS;
        return network.transport.call(node, call, timeoutMs);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return new FollowerLink(this, lead.get(), server, state, follower);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        canvassedMs = Elapsed.nowMs();
        byte[] reply = await(request.getServerRequest(), RaftCall.Kind.VOTE, request.toByteArray());
        // A removed member would close itself on this hint. It learns of its removal by asking the leader instead.
        return RequestVoteReplyProto.parseFrom(reply).toBuilder()
                .clearShouldShutdown()
                .build();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                await(request.getServerRequest(), RaftCall.Kind.STAND, request.toByteArray()));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("FollowerLink sends the entries");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("a replica copies a checkpoint while its Raft server is stopped");
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    /** Unused: the node id in a peer id is its address. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("node" + network.transport.self(), 0);
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception cause, boolean reconnect) {}

    @Override
    public void close() {}

    private byte[] await(RaftRpcRequestProto header, RaftCall.Kind kind, byte[] proto) throws IOException {
        int node = PeerId.parse(header.getReplyId().toStringUtf8()).node();
        try {
            return send(node, new RaftCall(shard, kind, proto, List.of(), -1, 0))
                    .get()
                    .proto();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
