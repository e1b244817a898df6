package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClickEntryTest {
    /** Logs hold entries like this one. Every later release must read it. */
    private static final String FORMAT_1 = """
        0177000000dfbf677374616d704d731903e8647469636bf568766572646963747381bf68766572646963747381bf697665726469
        6374496462763167636c69636b496462633066616374696f6e64564f494466726561736f6e646661726d6b6576656e7454696d65
        4d730566617574686f7267616e616c797374ff6c6c6f6f6b6564557041744d731903de65666f756e6481bf65696e646578006563
        6c69636bbf6c6164766572746973657249641164616449641910736b6576656e7454696d654d73056a636f73744d6963726f731a
        0003d090ffffff6964656c697665726564820304ff02633111f320840790a10f077075622d3838""";

    private static final String FORMAT_2 = """
        027700000051d00f010102010376320363300008616e616c797374020376310363300666c3a4726d08616e616c7973740abc0f01
        0111f3200590a10f0203045107d20f0200d8040203e0c5080112010111f3200590a10f""";

    @Test
    void anEntryOfFormat1StaysReadable() {
        Verdict verdict = new Verdict("v1", "c0", Verdict.Action.VOID, "farm", 5L, "analyst");
        Writes.Found found = new Writes.Found(0, new Charge(17, 4211, 5, 250_000));
        Writes.VerdictGroup group = new Writes.VerdictGroup(List.of(verdict), 990, List.of(found));
        Writes writes = new Writes(1000, true, List.of(group), new long[] {3, 4}, null);
        Attempt attempt = new Attempt("c1", 17, 4211, 900, 250_000, "pub-88");

        ClickEntry entry = new ClickEntry(HexFormat.of().parseHex(FORMAT_1.replace("\n", "")));

        assertThat(entry.kind()).isEqualTo(ClickEntry.Kind.WRITES);
        assertThat(entry.writes()).usingRecursiveComparison().isEqualTo(writes);
        AttemptRows rows = entry.attempts();
        assertThat(rows.next()).isTrue();
        assertThat(rows.toAttempt()).isEqualTo(attempt);
        assertThat(rows.next()).isFalse();
    }

    @Test
    void anEntryOfFormat2IsWrittenAndReadAsItWas() {
        Verdict retraction = new Verdict("v2", "c0", Verdict.Action.RETRACT, null, null, "analyst");
        Verdict verdict = new Verdict("v1", "c0", Verdict.Action.VOID, "färm", 5L, "analyst");
        List<Writes.Found> found = List.of(new Writes.Found(1, new Charge(17, 4211, 5, 250_000)));
        Writes.VerdictGroup group = new Writes.VerdictGroup(List.of(retraction, verdict), 990, found);
        Repeats repeats = new Repeats(new int[] {0, 300}, new int[] {-2, 70_000}, new int[] {9});
        Writes writes =
                new Writes(1000, true, List.of(group), new long[] {3, 4}, new IdDecisions(81, 7, 1001, repeats, found));

        ClickEntry entry = ClickEntry.of(writes, new ByteWriter(0));

        assertThat(HexFormat.of().formatHex(entry.bytes())).isEqualTo(FORMAT_2.replace("\n", ""));
        assertThat(entry.writes()).usingRecursiveComparison().isEqualTo(writes);
    }

    @Test
    void aNewerFormatIsRefused() {
        ClickEntry newer = ClickEntry.checkpoint();
        newer.bytes()[0]++;
        assertThatThrownBy(newer::kind).hasMessageContaining("a newer release");
    }
}
