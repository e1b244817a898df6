package clickledger.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AttemptRowsTest {
    private static final String UUID = "0194f6c2-5f0a-4c53-9d51-6f1f0c7b2a11";

    @Test
    void keepsEveryIdAndFieldExactly() {
        List<Attempt> attempts = List.of(
                new Attempt(UUID, 1, 2, 3, 0, null),
                new Attempt("0194F6C2-5F0A-4C53-9D51-6F1F0C7B2A11", Long.MAX_VALUE, 1, -5, 1_000_000_000_000L, ""),
                new Attempt("0194f6c2-5f0a-4c53-9d51-6f1f0c7b2a1g", 1, Long.MAX_VALUE, 0, 1, "é😀"),
                new Attempt(" ", 1, 1, Long.MAX_VALUE, 1, "s"),
                new Attempt("~".repeat(128), 1, 1, 1, 1, "😀".repeat(128)));
        List<Attempt> read = new ArrayList<>();
        for (AttemptRows rows = new AttemptRows(AttemptRows.pack(attempts)); rows.next(); ) {
            read.add(rows.toAttempt());
        }
        assertThat(read).isEqualTo(attempts);
    }

    @Test
    void readsFieldsOfEveryLengthSideBySide() {
        Random random = new Random(1);
        LongSupplier number = () -> random.nextLong() >>> random.nextInt(Long.SIZE);
        List<Attempt> attempts = Stream.generate(() -> new Attempt(
                        random.nextBoolean() ? UUID : "c1",
                        number.getAsLong(),
                        number.getAsLong(),
                        number.getAsLong(),
                        number.getAsLong(),
                        random.nextInt(10) == 0 ? null : "é".repeat(random.nextInt(70))))
                .limit(20_000)
                .toList();
        List<Attempt> read = new ArrayList<>();
        for (AttemptRows rows = new AttemptRows(AttemptRows.pack(attempts)); rows.next(); ) {
            read.add(rows.toAttempt());
        }
        assertThat(read).isEqualTo(attempts);
    }

    @Test
    void onlyALowerCaseUuidIsPackedShort() {
        for (int position = 0; position < UUID.length(); position++) {
            for (char character = ' '; character <= '~'; character++) {
                String id = UUID.substring(0, position) + character + UUID.substring(position + 1);
                byte[] packed = ClickIds.pack(id);
                assertThat(packed).as(id).hasSize(id.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}") ? 17 : 37);
                assertThat(ClickIds.unpack(packed, 0)).isEqualTo(id);
            }
        }
    }

    @Test
    void theStoredFormNeverChanges() {
        byte[] row = AttemptRows.pack(List.of(new Attempt(UUID, 17, 4211, 1_800_000_000_000L, 250_000, "p")));
        assertThat(HexFormat.of().formatHex(row))
                .isEqualTo("000194f6c25f0a4c539d516f1f0c7b2a11" + "11" + "f320" + "80a0f1c2b134" + "90a10f" + "0270");
    }

    @Test
    void theRoutesNeverChange() {
        assertThat(Partitions.ofKey(Partitions.keyOfClickId("123456789"))).isEqualTo((int) (0xE3069283L % 512));
        assertThat(Partitions.ofAdvertiser(17)).isEqualTo(17 * 618_041 % 1_000_003 % 512);
    }
}
