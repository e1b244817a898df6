package clickledger.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChaseTest {
    @Test
    void aFollowerThatHasAllOfAShorterHistoryIsNotBehind() {
        Chase chase = new Chase();
        look(chase, 3, 7);
        assertThat(chase.isLost()).isTrue();

        look(chase, 3, 4);
        assertThat(chase.isLost()).isTrue();
        look(chase, 4, 4);
        assertThat(chase.isLost()).isFalse();
    }

    private static void look(Chase chase, long reached, long leadersIndex) {
        for (int i = 0; i < 100; i++) {
            chase.look(reached, leadersIndex);
        }
    }
}
