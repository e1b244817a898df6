package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import clickledger.core.verdicts.Charge;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogEntryTest {
    /** Logs hold entries like this one. Every later release must read it. */
    private static final String FORMAT_1 = """
        bf66666f726d61740166777269746573bf677374616d704d731903e8647469636bf568617474656d7074735202633111f3208407
        90a10f077075622d383868766572646963747381bf68766572646963747381bf6976657264696374496462763167636c69636b49
        6462633066616374696f6e64564f494466726561736f6e646661726d6b6576656e7454696d654d730566617574686f7267616e61
        6c797374ff6c6c6f6f6b6564557041744d731903de65666f756e6481bf65696e6465780065636c69636bbf6c6164766572746973
        657249641164616449641910736b6576656e7454696d654d73056a636f73744d6963726f731a0003d090ffffff6964656c697665
        726564820304ff676c697374696e67f6ff""";

    @Test
    void anEntryOfFormat1StaysReadable() {
        Verdict verdict = new Verdict("v1", "c0", Verdict.Action.VOID, "farm", 5L, "analyst");
        Writes.Found found = new Writes.Found(0, new Charge(17, 4211, 5, 250_000));
        LogEntry entry = LogEntry.of(new Writes(
                1000,
                true,
                AttemptRows.pack(List.of(new Attempt("c1", 17, 4211, 900, 250_000, "pub-88"))),
                List.of(new Writes.VerdictGroup(List.of(verdict), 990, List.of(found))),
                new long[] {3, 4}));
        assertThat(LogEntry.decode(HexFormat.of().parseHex(FORMAT_1.replace("\n", ""))))
                .usingRecursiveComparison()
                .isEqualTo(entry);
    }

    @Test
    void aNewerFormatIsRefused() {
        byte[] newer = new LogEntry(2, null, null).encode();
        assertThatThrownBy(() -> LogEntry.decode(newer)).hasMessageContaining("needs a newer release");
    }
}
