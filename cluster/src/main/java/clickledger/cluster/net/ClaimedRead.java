package clickledger.cluster.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.io.Tagged;
import clickledger.core.replica.Request;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.util.List;

/** A user's read that a leader answers at once. The answer holds only once {@link WitnessedReads witnesses} bear out its claim to lead. */
@Format(value = "net.claimed-read", since = 5)
public record ClaimedRead(String caller, @Tagged Request<?> request) implements Request<ClaimedRead.Answer>, Packed {
    ClaimedRead(Packed.In in) {
        this(new String(in.readBytes(), UTF_8), (Request<?>) in.readRecord(Request.class));
    }

    /** The claim was true to the leader's knowledge after the read came, and before the value was taken. */
    @Format(value = "net.claimed-answer", since = 5)
    public record Answer(
            MemberId leader,
            long term,
            Voters voters,
            @Tagged Object value) implements Packed {
        Answer(Packed.In in) {
            this(
                    readMember(in),
                    in.fields().readSigned(),
                    new Voters(readMembers(in), readMembers(in)),
                    in.readRecord(Object.class));
        }

        @Override
        public void pack(Packed.Out out) {
            write(leader, out);
            out.fields().writeSigned(term);
            out.writeList(voters.current(), member -> write(member, out));
            out.writeList(voters.outgoing(), member -> write(member, out));
            out.writeRecord(value);
        }
    }

    @Override
    public void pack(Packed.Out out) {
        out.writeBytes(caller.getBytes(UTF_8));
        out.writeRecord(request);
    }

    @Override
    public Lane lane() {
        return request.lane();
    }

    private static void write(MemberId member, Packed.Out out) {
        out.fields().writeUnsigned(member.node());
        out.fields().writeSigned(member.incarnation());
    }

    private static MemberId readMember(Packed.In in) {
        return new MemberId(in.readInt(), in.fields().readSigned());
    }

    private static List<MemberId> readMembers(Packed.In in) {
        return in.readList(() -> readMember(in));
    }
}
