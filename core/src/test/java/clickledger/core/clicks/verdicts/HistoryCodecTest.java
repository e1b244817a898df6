package clickledger.core.clicks.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.migration.Migration;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCodecTest implements VoidChanges {
    /** Runs of release 0.2.0 hold histories like this one. Every later release must read it. */
    private static final String VERSION_1 = """
        80c8c3dbdc680111f320880e90a10f0103067374616e64730300030205776169747302000201056561726c79000100000200460e
        6665726d6520c3a020636c696373ffb7bca4a397ffffff0107616e616c7973740329880e022100012b""";

    private static final String VERSION_2 = """
        0080c8c3dbdc68000111f320880e90a10f01027c4a345722b40acbdc121843d43b674e040a010a28d00f11009e37d7396105b44c
        b0121c14be1cb675020300032a000103342811010108031200020e0100010400""";

    private static final long STAMP_MS = 1_799_150_400_000L;
    private static final Charge CLICK = new Charge(17, 4211, STAMP_MS - 900, 250_000);

    @Test
    void aHistoryOfVersion1KeepsItsVoids() {
        VerdictHistory history = HistoryCodec.decode(bytes(VERSION_1), STAMP_MS);

        assertThat(history.standing).containsOnlyKeys(CLICK);
        assertThat(history.keys.values())
                .extracting(key -> key.state)
                .containsExactly(VerdictKey.State.STANDING, VerdictKey.State.WAITING, VerdictKey.State.WITHDRAWN);
        assertThat(history.keys.values()).extracting(key -> key.click).containsExactly(CLICK, null, null);
        assertThat(history.keys.values())
                .extracting(key -> key.eventTimeMs)
                .containsExactly(Long.MIN_VALUE, null, null);
        assertThat(history.told.getFirst().click()).isEqualTo(CLICK);
        assertThat(history.told.getFirst().tookEffect())
                .isEqualTo(history.told.getFirst().stored());
    }

    /** That release stored the same bytes whether or not the click came before the retraction. */
    @Test
    void aVoidThatWaitedUnderVersion1IsExplainedByWhenItsClickCame() {
        VerdictHistory history = HistoryCodec.decode(
                bytes("80c8c3dbdc68000101760a010a00020022046661726d01610a2800010161012b"), STAMP_MS);
        VerdictStory story = new VerdictStory(history.told, List.of());
        Moment clicked = new Moment(41, STAMP_MS - 5);

        assertThat(story.flips(CLICK.eventTimeMs(), clicked))
                .containsExactly(
                        new VerdictStory.Flip(true, clicked, 40),
                        new VerdictStory.Flip(false, new Moment(43, STAMP_MS), 43));
        assertThat(story.flips(CLICK.eventTimeMs(), new Moment(44, STAMP_MS))).isEmpty();

        ToldVerdict waited = history.told.getFirst();
        long lastMs = waited.stored().stampMs() + ClickRules.VOID_WAIT_MS;
        assertThat(story.flips(CLICK.eventTimeMs(), new Moment(41, lastMs))).hasSize(2);
        assertThat(story.flips(CLICK.eventTimeMs(), new Moment(41, lastMs + 1))).isEmpty();
        ToldVerdict stands = new ToldVerdict(waited.stored(), waited.status(), null, null, null, true);
        assertThat(new VerdictStory(List.of(stands), List.of()).flips(CLICK.eventTimeMs(), clicked))
                .containsExactly(new VerdictStory.Flip(true, clicked, 40));
    }

    @Test
    void aHistoryOfVersion2StaysReadable() {
        assertThat(HexFormat.of().formatHex(HistoryCodec.encode(history(), STAMP_MS)))
                .isEqualTo(VERSION_2.replace("\n", ""));
        assertThat(HistoryCodec.decode(bytes(VERSION_2), STAMP_MS))
                .usingRecursiveComparison()
                .isEqualTo(history());
    }

    @Test
    void aHistoryPastItsRetentionReadsAsEmpty() {
        long lastMs = STAMP_MS + VerdictStore.RETENTION_MS;
        for (byte[] stored : List.of(bytes(VERSION_1), bytes(VERSION_2))) {
            assertThat(HistoryCodec.decode(stored, lastMs).keys).isNotEmpty();
            assertThat(HistoryCodec.decode(stored, lastMs + 1).keys).isEmpty();
        }
    }

    private VerdictHistory history() {
        VerdictHistory history = new VerdictHistory();
        FraudVerdict timed =
                new FraudVerdict("waits", "c1", FraudVerdict.Action.VOID, null, STAMP_MS - 1000, "", 17L, null, 2);
        FraudVerdict timeless = new FraudVerdict("stands", "c1", FraudVerdict.Action.VOID, null, null, "");
        VerdictKey waits = history.key(VerdictKey.idOf("waits"));
        assertThat(history.addVoid(waits, timed, new Moment(40, STAMP_MS - 9), List.of(), this))
                .isEqualTo(ItemStatus.PENDING);
        history.addAttempt(CLICK, true, new Moment(41, STAMP_MS - 5), this);
        VerdictKey stands = history.key(VerdictKey.idOf("stands"));
        history.addVoid(stands, timeless, new Moment(42, STAMP_MS - 2), List.of(new Candidate(CLICK, 0)), this);
        history.addRetraction(waits, timed, new Moment(43, STAMP_MS), this);
        return history;
    }

    private static byte[] bytes(String hex) {
        return Migration.verdictHistory(HexFormat.of().parseHex(hex.replace("\n", "")));
    }

    @Override
    public void voided(Charge click, long turn) {}

    @Override
    public void reinstated(Charge click, long turn) {}
}
