package clickledger.core.clicks.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class HistoryCodecTest implements VoidChanges {
    /** Runs of version 1 hold histories like this one. Every later release must read it. */
    private static final String VERSION_1 = """
        80c8c3dbdc680111f320880e90a10f0103067374616e64730300030205776169747302000201056561726c79000100000200460e
        6665726d6520c3a020636c696373ffb7bca4a397ffffff0107616e616c7973740329880e022100012b""";

    private static final long STAMP_MS = 1_799_150_400_000L;

    @Test
    void aHistoryOfVersion1StaysReadable() {
        byte[] stored = HexFormat.of().parseHex(VERSION_1.replace("\n", ""));
        assertThat(HistoryCodec.encode(history(), STAMP_MS)).isEqualTo(stored);
        assertThat(HistoryCodec.decode("c1", stored, STAMP_MS))
                .usingRecursiveComparison()
                .isEqualTo(history());
    }

    @Test
    void aHistoryPastItsRetentionReadsAsEmpty() {
        byte[] stored = HistoryCodec.encode(history(), STAMP_MS);
        long lastMs = STAMP_MS + VerdictStore.RETENTION_MS;
        assertThat(HistoryCodec.decode("c1", stored, lastMs).keys).hasSize(3);
        assertThat(HistoryCodec.decode("c1", stored, lastMs + 1).keys).isEmpty();
    }

    private VerdictHistory history() {
        VerdictHistory history = new VerdictHistory();
        history.addVoid("stands", STAMP_MS - 2, new Charge(17, 4211, STAMP_MS - 900, 250_000), this);
        history.addVoid("waits", STAMP_MS - 1, null, this);
        history.addRetraction("early", STAMP_MS, this);
        Verdict told = new Verdict("stands", "c1", Verdict.Action.VOID, "ferme à clics", Long.MIN_VALUE, "analyst");
        history.tell(told, STAMP_MS - 2, 41, ItemStatus.ACCEPTED);
        history.tell(
                new Verdict("early", "c1", Verdict.Action.RETRACT, null, null, ""), STAMP_MS, 43, ItemStatus.PENDING);
        return history;
    }

    @Override
    public void voided(Charge click) {}

    @Override
    public void reinstated(Charge click) {}
}
