package clickledger.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.ManualNodeLoop;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three members with their logs, and a leader that stays. */
class RaftMemberTest {
    private static final List<MemberId> VOTERS = List.of(new MemberId(1, 1), new MemberId(2, 2), new MemberId(3, 3));

    private final ManualNodeLoop loop = new ManualNodeLoop();
    private final List<TestMember> group = new ArrayList<>();
    private TestMember leader;

    @BeforeEach
    void elect() throws IOException {
        for (MemberId voter : VOTERS) {
            group.add(new TestMember(voter, VOTERS, loop, group));
        }
        leader = group.getFirst();
        loop.runUntil(() -> group.stream().allMatch(member -> member.appliedIndex() == 0));
    }

    @AfterEach
    void theLeaderStayedAndNobodyFailed() {
        assertThat(leader.raft.status().leadsIn(1)).isTrue();
        assertThat(group).noneMatch(member -> member.raft.failure().isDone());
    }

    @Test
    void anEntryIsCommittedWhicheverOneDiskStalls() {
        for (TestMember stalled : group) {
            stalled.stallDisk();
            long index = propose(new byte[100]);
            loop.runFor(1000);

            assertThat(leader.appliedIndex()).isEqualTo(index);
            assertThat(stalled.raft.disk().unsyncedForMs()).isEqualTo(1000);
            stalled.resumeDisk();
            loop.runUntil(() -> stalled.raft.disk().unsyncedForMs() == 0 && stalled.appliedIndex() == index);
        }
    }

    @Test
    void noEntryIsCommittedWhileTwoDisksStall() {
        for (TestMember sound : group) {
            List<TestMember> stalled =
                    group.stream().filter(member -> !member.equals(sound)).toList();
            stalled.forEach(TestMember::stallDisk);
            long index = propose(new byte[100]);
            loop.runFor(5000);

            assertThat(sound.raft.log().lastIndex()).isEqualTo(index);
            assertThat(sound.raft.disk().unsyncedForMs()).isZero();
            assertThat(group).allMatch(member -> member.appliedIndex() < index);
            stalled.getLast().resumeDisk();
            loop.runUntil(() -> leader.appliedIndex() == index);
            stalled.getFirst().resumeDisk();
            loop.runFor(100);
        }
    }

    @Test
    void aProposalIsNeverCopiedOnItsWayToBeApplied() {
        byte[] proposal = {1, 2, 3};
        long index = propose(proposal);

        for (TestMember member : group) {
            loop.runUntil(() -> member.appliedIndex() == index);
            assertThat(member.commands).singleElement().isSameAs(proposal);
        }
    }

    @Test
    void aFollowerThatStoresNothingHoldsOnlyTheShardsShareOfMemory() {
        TestMember stalled = group.getLast();
        stalled.stallDisk();
        int entryBytes = 100_000;
        for (int i = 0; i < 50; i++) {
            long index = propose(new byte[entryBytes]);
            loop.runUntil(() -> leader.appliedIndex() == index);
        }
        loop.runFor(100);

        assertThat(cachedBytes(leader)).isBetween(1L, TestMember.MEMORY_BYTES);
        assertThat(cachedBytes(stalled)).isBetween(1L, TestMember.MEMORY_BYTES + entryBytes);
        stalled.resumeDisk();
        loop.runUntil(() -> stalled.appliedIndex() == leader.appliedIndex());
    }

    /** Its node's present incarnation is silent too, so only the newcomer's absence keeps it out. */
    @Test
    void aNewcomerThatIsGoneNeverVotesAndIsGivenUpUnderLoad() {
        group.getLast().notVouchedForBy.add(leader.self());
        loop.runFor(1000);
        MemberId gone = new MemberId(3, 99);
        Membership membership = new Membership(leader.raft, loop, leader, _ -> true, _ -> true, _ -> true);
        for (int i = 0; i < 2; i++) {
            assertThat(loop.await(membership.judge(new Membership.Apply(gone, null, null)))
                            .standing())
                    .isEqualTo(Membership.Standing.PENDING);
        }
        assertThat(isTaught(gone)).isTrue();

        loop.runUntil(() -> {
            propose(new byte[10]);
            membership.dropIdleLearners();
            return !isTaught(gone);
        });

        assertThat(leader.raft.log().voters()).isEqualTo(Voters.of(VOTERS));
        loop.runUntil(() -> leader.appliedIndex() == leader.raft.log().lastIndex());
    }

    @Test
    void aNewcomerThatHasCaughtUpVotesOnlyOnceItKnowsTheVoters() throws IOException {
        group.getLast().notVouchedForBy.addAll(List.of(1, 2));
        MemberId newcomer = new MemberId(3, 99);
        group.set(2, new TestMember(newcomer, VOTERS, loop, group));
        loop.runFor(1000);
        AtomicBoolean knows = new AtomicBoolean();
        Membership membership = new Membership(leader.raft, loop, leader, _ -> true, _ -> true, _ -> knows.get());
        Membership.Apply apply = new Membership.Apply(newcomer, null, List.of());
        for (int i = 0; i < 5; i++) {
            loop.await(membership.judge(apply));
            loop.runFor(500);
        }
        assertThat(group.getLast().appliedIndex()).isEqualTo(leader.appliedIndex());
        assertThat(leader.raft.log().voters()).isEqualTo(Voters.of(VOTERS));

        knows.set(true);
        loop.await(membership.judge(apply));

        assertThat(leader.raft.log().voters().contains(newcomer)).isTrue();
    }

    @Test
    void aMemberNeitherHearsNorTellsANodeThatHasNotVouchedForItsLog() {
        TestMember doubted = group.getLast();
        doubted.notVouchedForBy.add(leader.self());
        doubted.sentTo.clear();
        long index = propose(new byte[100]);
        loop.runFor(2000);

        assertThat(doubted.raft.log().lastIndex()).isLessThan(index);
        assertThat(doubted.sentTo).as("those asked for a pre-vote").containsExactly(2);

        doubted.notVouchedForBy.clear();
        loop.runUntil(() -> doubted.appliedIndex() == index);
    }

    private static long cachedBytes(TestMember member) {
        long bytes = 0;
        for (long index = 1; index <= member.raft.log().lastIndex(); index++) {
            if (member.raft.log().entry(index) instanceof Entry.Command(long _, LogPayload payload)
                    && payload.cached() != null) {
                bytes += payload.sizeBytes();
            }
        }
        return bytes;
    }

    private boolean isTaught(MemberId member) {
        return leader.raft
                .leadership()
                .followers()
                .anyMatch(follower -> follower.id().equals(member));
    }

    private long propose(byte[] command) {
        leader.raft.leadership().propose(1, new LogPayload(command), () -> fail("refused"));
        return leader.raft.log().lastIndex();
    }
}
