package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.Member;
import clickledger.core.io.FormatVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    private static final List<Member> FOUNDERS = List.of(member(1, 0), member(2, 0), member(3, 0));
    private static final Object REQUEST = "request";

    private final Directory first = new Directory(1, 0, FOUNDERS);
    private final Directory old = new Directory(3, 0, FOUNDERS);
    private final Directory successor = new Directory(3, 1, FOUNDERS);

    @Test
    void aReleaseThatLearnsOfANewerFormatShutsItselfOut() {
        Directory directory = new Directory(1, 0, List.of(new Member(1, "a:1", "http://a", "z")));

        directory.allowFormat(FormatVersion.newest());
        assertThat(directory.shutOut()).isNotDone();

        directory.allowFormat(FormatVersion.newest() + 1);
        assertThat(directory.shutOut().resultNow()).contains("has finished an upgrade");
    }

    @Test
    void aMachineIsIgnoredOnceItsSuccessorHasCalledThoughNoRosterSaysSo() {
        Hello openConnection = old.hello("c", 1);
        first.admit(openConnection, REQUEST);

        first.admit(successor.hello("c", 1), REQUEST);
        first.update(FOUNDERS, 3);

        assertThatThrownBy(() -> first.admit(openConnection, REQUEST)).hasMessageContaining("replaced");
        first.admit(openConnection, new Directory.Unguarded() {});
        successor.admit(first.hello("c", 3), REQUEST);
        assertThat(successor.shutOut()).isNotDone();
    }

    @Test
    void aMachineAtItsSuccessorsAddressAnswersNothingAndLearnsWhy() {
        first.update(List.of(member(1, 0), member(2, 0), member(3, 1)), 3);

        assertThatThrownBy(() -> old.admit(first.hello("c", 3), REQUEST)).hasMessageContaining("replaced");
        assertThat(old.shutOut()).isCompletedWithValue("this machine of node 3 has been replaced by another");
    }

    @Test
    void aRemovedNodeIsIgnoredAndOneThatIsNewerThanTheRosterIsNot() {
        Directory added = new Directory(4, 0, FOUNDERS);
        for (Directory directory : List.of(first, old, added)) {
            directory.update(FOUNDERS.subList(0, 2), 3);
        }

        assertThatThrownBy(() -> first.admit(old.hello("c", 1), REQUEST)).hasMessageContaining("removed");
        assertThat(old.shutOut()).isCompletedWithValue("node 3 has been removed from the cluster");
        first.admit(added.hello("c", 1), REQUEST);
        assertThat(added.shutOut()).isNotDone();
    }

    private static Member member(int id, int generation) {
        return new Member(id, "node" + id + ":1", "", "", generation);
    }
}
