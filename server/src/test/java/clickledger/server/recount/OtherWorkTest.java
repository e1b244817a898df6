package clickledger.server.recount;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OtherWorkTest {
    private final OtherWork work = new OtherWork();

    @Test
    void anIdleNodeSparesAllItsCoresAndABusyOneKeepsHeadroom() {
        work.note(false, 0, 0);
        assertThat(work.spareOf(4)).isZero();
        work.note(false, 100, 10);
        assertThat(work.spareOf(4)).isEqualTo(4);
        work.note(false, 200, 110);
        assertThat(work.spareOf(4)).isEqualTo(2);
        work.note(false, 300, 410);
        assertThat(work.spareOf(4)).isZero();
    }

    @Test
    void aRecountDoesNotCountAgainstTheNext() {
        work.note(false, 0, 0);
        work.note(false, 100, 0);
        work.note(true, 200, 400);

        assertThat(work.spareOf(4)).isEqualTo(4);
    }
}
