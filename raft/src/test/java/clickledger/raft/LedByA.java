package clickledger.raft;

import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Story;
import org.junit.jupiter.api.BeforeEach;

/** Where most stories begin: A leads B and C in term 1, and all know that its first entry is committed. */
abstract class LedByA {
    final Story story = new Story(3);
    final MemberHost a = story.founder(1);
    final MemberHost b = story.founder(2);
    final MemberHost c = story.founder(3);

    @BeforeEach
    void electA() {
        story.elect(a, b, c);
    }
}
