package clickledger.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LaggardsTest {
    @Test
    void aFollowerThatHasAllOfAShorterHistoryIsNotBehind() {
        Laggards.Chase chase = new Laggards.Chase();
        look(chase, 3, 7);
        assertThat(chase.lost).isTrue();

        look(chase, 3, 4);
        assertThat(chase.lost).isTrue();
        look(chase, 4, 4);
        assertThat(chase.lost).isFalse();
    }

    private static void look(Laggards.Chase chase, long reached, long leadersIndex) {
        for (int i = 0; i < 20; i++) {
            chase.look(reached, leadersIndex);
        }
    }
}
