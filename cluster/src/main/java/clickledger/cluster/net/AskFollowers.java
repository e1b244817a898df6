package clickledger.cluster.net;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;

/** Asks a node in which term its member of each of these shards follows a leader now. */
@Format(value = "net.ask-followers", since = 5)
public record AskFollowers(List<ShardId> shards) implements Request<AskFollowers.Answer>, Packed {
    AskFollowers(Packed.In in) {
        this(in.readList(() -> ShardId.read(in.fields())));
    }

    /** It leaves out the shards in which the node follows nobody, or can't vouch for its disk. */
    @Format(value = "net.followers", since = 5)
    public record Answer(List<Following> members) implements Packed {
        Answer(Packed.In in) {
            this(in.readList(() -> new Following(
                    ShardId.read(in.fields()),
                    in.fields().readSigned(),
                    in.fields().readSigned())));
        }

        @Override
        public void pack(Packed.Out out) {
            out.writeList(members, member -> {
                member.shard().writeTo(out.fields());
                out.fields().writeSigned(member.incarnation());
                out.fields().writeSigned(member.term());
            });
        }
    }

    public record Following(ShardId shard, long incarnation, long term) {}

    @Override
    public void pack(Packed.Out out) {
        out.writeList(shards, shard -> shard.writeTo(out.fields()));
    }

    @Override
    public Lane lane() {
        return Lane.URGENT;
    }
}
