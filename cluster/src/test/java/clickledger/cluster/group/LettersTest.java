package clickledger.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.log.Mark;
import clickledger.core.replica.ShardId;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Voters;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LettersTest {
    /** Nodes of two releases exchange these during an upgrade, so they never change within a format version. */
    private static final String VERSION_1 = """
        02040dd8040608020202040602040dd80406080208040202040dd8040608020a060c0e02040dd80406080210080002040dd80406
        0802120a14160418021a0402020902040c1c02040dd8040608021e0c202202040dd804060802240e26282a02040dd8040608022c
        102e3002040dd8040608023212343602040dd80406080238143a02040dd8040608023c16
        02040dd8040608023e12010102040dd804060802401401""";

    private final Voters joint = new Voters(List.of(new MemberId(1, -5)), List.of(new MemberId(2, 6)));
    private final List<Message> messages = List.of(
            new Message.PreVote(1, 2, 3),
            new Message.PreVoted(4, true),
            new Message.Vote(5, 6, 7),
            new Message.Voted(8, false),
            new Message.Append(
                    9,
                    10,
                    11,
                    List.of(new Entry.Command(12, new LogPayload(new byte[] {42})), new Entry.Change(13, joint)),
                    14),
            new Message.Appended(15, 16, 17),
            new Message.Rejected(18, 19, 20, 21),
            new Message.Trimmed(22, 23, 24),
            new Message.Heartbeat(25, 26, 27),
            new Message.Heard(28, 29),
            new Message.TakeOver(30),
            new Message.Recheck(31),
            new Message.Rechecked(32));

    @Test
    void indexesPastThoseOfAnIntArriveWhole() {
        long far = (1L << 32) + 5;
        List<RaftEnvelope> letters = Stream.<Message>of(
                        new Message.PreVote(far, far, far),
                        new Message.Vote(far, far, far),
                        new Message.Recheck(far),
                        new Message.Rechecked(far),
                        new Message.Append(far, far, far, List.of(new Entry.Change(far, joint)), far),
                        new Message.Appended(far, far, far),
                        new Message.Rejected(far, far, far, far),
                        new Message.Trimmed(far, far, far),
                        new Message.Heartbeat(far, far, far),
                        new Message.Heard(far, far))
                .map(message -> new RaftEnvelope(
                        ShardId.ledger(2), far, far, new Mark(far, far), new Fitness(true, false, true, true), message))
                .toList();

        assertThat(RaftBatch.of(false, letters).unpack()).isEqualTo(letters);
    }

    @Test
    void everyMessageKeepsItsBytes() {
        assertThat(messages.stream().<Class<?>>map(Object::getClass))
                .containsExactlyInAnyOrder(Message.class.getPermittedSubclasses());
        List<RaftEnvelope> letters = messages.stream()
                .map(message -> new RaftEnvelope(
                        ShardId.ledger(2), -7, 300, new Mark(3, 4), new Fitness(true, false, false, false), message))
                .toList();

        RaftBatch packed = RaftBatch.of(false, letters);

        assertThat(HexFormat.of().formatHex(packed.packed())).isEqualTo(VERSION_1.replace("\n", ""));
        assertThat(packed.payloads()).containsExactly(new byte[] {42});
        assertThat(packed.unpack()).usingRecursiveComparison().isEqualTo(letters);
    }
}
