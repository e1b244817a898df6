package clickledger.cluster.group;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.log.Mark;
import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Payload;
import clickledger.raft.Voters;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * All that one turn of a node's loop has for one other node, on one lane.
 *
 * @param packed the letters, each a shard, two incarnations, a mark, flags, the message's id and its fields
 * @param payloads the commands' bytes, in the order in which {@code packed} refers to them
 */
@Format("raft.letters")
record RaftBatch(boolean urgent, byte[] packed, List<byte[]> payloads) implements Request<Done>, Packed {
    private static final int PRE_VOTE = 1;
    private static final int PRE_VOTED = 2;
    private static final int VOTE = 3;
    private static final int VOTED = 4;
    private static final int APPEND = 5;
    private static final int APPENDED = 6;
    private static final int REJECTED = 7;
    private static final int TRIMMED = 8;
    private static final int HEARTBEAT = 9;
    private static final int HEARD = 10;
    private static final int TAKE_OVER = 11;

    /** A recheck travels as a heartbeat of this round, which no leader uses.  */
    private static final int RECHECK_ROUND = -1;

    private static final int COMMAND = 1;
    private static final int CHANGE = 2;

    RaftBatch(Packed.In in) {
        this(in.readInt() == 1, in.readBytes(), in.readList(in::readBytes));
    }

    @Override
    public void pack(Packed.Out out) {
        out.fields().writeUnsigned(urgent ? 1 : 0);
        out.writeBytes(packed);
        out.writeList(payloads, out::writeBytes);
    }

    /** The letters' payloads must be in memory, and stay there. */
    static RaftBatch of(boolean urgent, List<RaftEnvelope> letters) {
        ByteWriter out = new ByteWriter(64 * letters.size());
        List<byte[]> payloads = new ArrayList<>();
        for (RaftEnvelope letter : letters) {
            int flags = (letter.fitness().fitToLead() ? 1 : 0)
                    | (letter.fitness().diskLow() ? 2 : 0)
                    | (letter.fitness().pastCopying() ? 4 : 0)
                    | (letter.fitness().avoided() ? 8 : 0);
            letter.shard().writeTo(out);
            write(out, letter.from(), letter.to());
            write(out, letter.mark().run(), letter.mark().count(), flags);
            writeMessage(out, letter.message(), payloads);
        }
        return new RaftBatch(urgent, out.toArray(), payloads);
    }

    List<RaftEnvelope> unpack() {
        ByteReader in = new ByteReader(packed);
        Iterator<byte[]> commands = payloads.iterator();
        List<RaftEnvelope> letters = new ArrayList<>();
        while (in.hasMore()) {
            ShardId shard = ShardId.read(in);
            long from = in.readSigned();
            long to = in.readSigned();
            Mark mark = new Mark(in.readSigned(), in.readSigned());
            int flags = readInt(in);
            letters.add(new RaftEnvelope(
                    shard,
                    from,
                    to,
                    mark,
                    new Fitness((flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0, (flags & 8) != 0),
                    readMessage(in, commands)));
        }
        return letters;
    }

    @Override
    public Lane lane() {
        return urgent ? Lane.URGENT : Lane.DATA;
    }

    private static void writeMessage(ByteWriter out, Message message, List<byte[]> payloads) {
        out.writeSigned(message.term());
        switch (message) {
            case Message.PreVote ask -> write(out, PRE_VOTE, ask.lastIndex(), ask.lastTerm());
            case Message.PreVoted answer -> write(out, PRE_VOTED, answer.granted() ? 1 : 0);
            case Message.Vote ask -> write(out, VOTE, ask.lastIndex(), ask.lastTerm());
            case Message.Voted answer -> write(out, VOTED, answer.granted() ? 1 : 0);
            case Message.Append append -> {
                write(
                        out,
                        APPEND,
                        append.previousIndex(),
                        append.previousTerm(),
                        append.entries().size());
                append.entries().forEach(entry -> writeEntry(out, entry, payloads));
                out.writeSigned(append.commitIndex());
            }
            case Message.Appended answer -> write(out, APPENDED, answer.index(), answer.indexTerm());
            case Message.Rejected answer ->
                write(out, REJECTED, answer.previousIndex(), answer.hintIndex(), answer.hintTerm());
            case Message.Trimmed trimmed -> write(out, TRIMMED, trimmed.index(), trimmed.indexTerm());
            case Message.Heartbeat beat -> write(out, HEARTBEAT, beat.commitIndex(), beat.round());
            case Message.Heard answer -> write(out, HEARD, answer.round());
            case Message.Recheck _ -> write(out, HEARTBEAT, -1, RECHECK_ROUND);
            case Message.Rechecked _ -> write(out, HEARD, RECHECK_ROUND);
            case Message.TakeOver _ -> write(out, TAKE_OVER);
        }
    }

    private static Message readMessage(ByteReader in, Iterator<byte[]> commands) {
        long term = in.readSigned();
        int id = readInt(in);
        return switch (id) {
            case PRE_VOTE -> new Message.PreVote(term, in.readSigned(), in.readSigned());
            case PRE_VOTED -> new Message.PreVoted(term, in.readSigned() == 1);
            case VOTE -> new Message.Vote(term, in.readSigned(), in.readSigned());
            case VOTED -> new Message.Voted(term, in.readSigned() == 1);
            case APPEND ->
                new Message.Append(
                        term,
                        in.readSigned(),
                        in.readSigned(),
                        readList(in, () -> readEntry(in, commands)),
                        in.readSigned());
            case APPENDED -> new Message.Appended(term, in.readSigned(), in.readSigned());
            case REJECTED -> new Message.Rejected(term, in.readSigned(), in.readSigned(), in.readSigned());
            case TRIMMED -> new Message.Trimmed(term, in.readSigned(), in.readSigned());
            case HEARTBEAT -> {
                Message.Heartbeat beat = new Message.Heartbeat(term, in.readSigned(), in.readSigned());
                yield beat.round() == RECHECK_ROUND ? new Message.Recheck(term) : beat;
            }
            case HEARD -> {
                long round = in.readSigned();
                yield round == RECHECK_ROUND ? new Message.Rechecked(term) : new Message.Heard(term, round);
            }
            case TAKE_OVER -> new Message.TakeOver(term);
            default -> throw new IllegalArgumentException("no Raft message has the id " + id);
        };
    }

    private static void writeEntry(ByteWriter out, Entry entry, List<byte[]> payloads) {
        switch (entry) {
            case Entry.Command(long term, Payload payload) -> {
                write(out, term, COMMAND);
                payloads.add(Objects.requireNonNull(((LogPayload) payload).cached()));
            }
            case Entry.Change(long term, Voters voters) -> {
                write(out, term, CHANGE);
                for (List<MemberId> members : List.of(voters.current(), voters.outgoing())) {
                    out.writeSigned(members.size());
                    members.forEach(member -> write(out, member.node(), member.incarnation()));
                }
            }
        }
    }

    private static Entry readEntry(ByteReader in, Iterator<byte[]> commands) {
        long term = in.readSigned();
        int id = readInt(in);
        Supplier<MemberId> member = () -> new MemberId(readInt(in), in.readSigned());
        return switch (id) {
            case COMMAND -> new Entry.Command(term, new LogPayload(commands.next()));
            case CHANGE -> new Entry.Change(term, new Voters(readList(in, member), readList(in, member)));
            default -> throw new IllegalArgumentException("no entry has the id " + id);
        };
    }

    private static void write(ByteWriter out, long... values) {
        for (long value : values) {
            out.writeSigned(value);
        }
    }

    private static int readInt(ByteReader in) {
        return Math.toIntExact(in.readSigned());
    }

    private static <T> List<T> readList(ByteReader in, Supplier<T> item) {
        List<T> items = new ArrayList<>();
        for (int left = readInt(in); left > 0; left--) {
            items.add(item.get());
        }
        return items;
    }
}
