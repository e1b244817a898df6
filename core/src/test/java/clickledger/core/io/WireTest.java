package clickledger.core.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.TokenRequests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {
    private static final int FUTURE = 200;

    sealed interface Shape {}

    @Format("test.point")
    record Point(
            long x,
            @Nullable String label,
            @Since(FUTURE) @Nullable List<Long> added) implements Shape {}

    @Format(value = "test.new-shape", since = FUTURE)
    record NewShape() implements Shape {}

    @Format("test.drawing")
    record Drawing(@Tagged Shape shape, List<Point> points) {}

    @Format("test.counter")
    record Counter(@Since(FUTURE) long count, @Since(FUTURE) boolean on) {}

    record Unnamed() {}

    @Format("test.parcel")
    record Parcel(List<byte[]> pieces, Object inner) implements Packed {
        Parcel(Packed.In in) {
            this(in.readList(in::readBytes), in.readRecord(Object.class));
        }

        @Override
        public void pack(Packed.Out out) {
            out.writeList(pieces, out::writeBytes);
            out.writeRecord(inner);
        }
    }

    @Test
    void aPackedRecordIsReadWholeOrNotAtAll() {
        byte[] longPiece = new byte[5_000];
        List<byte[]> payloads = new ArrayList<>();
        Stored inner = new Stored(-5, new byte[] {7, 8});
        byte[] bytes = Wire.encode(new Parcel(List.of(new byte[0], longPiece, new byte[] {1}), inner), payloads);

        Parcel parcel = Wire.decode(bytes, 0, Parcel.class, payloads);
        assertThat(parcel.pieces()).containsExactly(new byte[0], longPiece, new byte[] {1});
        assertThat(parcel.pieces().get(1)).isSameAs(longPiece);
        assertThat(parcel.inner()).usingRecursiveComparison().isEqualTo(inner);
        IntStream.rangeClosed(0, bytes.length + 1)
                .filter(length -> length != bytes.length)
                .forEach(length -> assertThatThrownBy(
                                () -> Wire.decode(Arrays.copyOf(bytes, length), 0, Parcel.class, payloads))
                        .isInstanceOf(FormatException.class));
    }

    private final Point point = new Point(1, null, null);

    @Test
    void theIdPicksTheRecord() {
        Drawing drawing = new Drawing(point, List.of(point));
        assertThat(Wire.decode(Wire.encode(point), Shape.class)).isEqualTo(point);
        assertThat(Wire.decode(Wire.encode(drawing), Object.class)).isEqualTo(drawing);
        assertRefused(Wire.encode(drawing), "test.drawing");
        assertRefused(new Header("test.unknown", 1).before(Wire.pack(point)), "test.unknown");
        assertRefused(Wire.pack(point), "format's id");
        assertThatThrownBy(() -> Wire.encode(new Unnamed())).hasMessageContaining("@Format");
    }

    @Test
    void aMissingOrUnknownFieldIsAnError() {
        assertThat(Wire.decode(point(Map.of("x", 1, "label", "a")), Shape.class))
                .isEqualTo(new Point(1, "a", null));
        assertRefused(point(Map.of("label", "a")), "'x'");
        assertRefused(point(Map.of("x", 1)), "'label'");
        assertRefused(point(Map.of("x", 1, "label", "a", "y", 2)), "\"y\"");
        Map<String, Object> nullNumber = new HashMap<>(Map.of("label", "a"));
        nullNumber.put("x", null);
        assertRefused(point(nullNumber), "null");
        byte[] whole = Wire.encode(point);
        assertRefused(Arrays.copyOf(whole, whole.length + 1), "Trailing");
    }

    @Test
    void anAddedConstantRaisesTheVersionOnlyOfRecordsThatHoldIt() {
        Map<Role, Integer> added = Map.of(Role.SPEND, 3, Role.CREDITS, 3, Role.BACKUP, 3, Role.BUDGETS, 5);
        for (Role role : Role.values()) {
            Object value = new TokenRequests.Create("name", role, null, "hash", "admin");
            assertThat(Header.read(Wire.encode(value), 0))
                    .isEqualTo(new Header("tokens.create", added.getOrDefault(role, 1)));
            assertThat(Wire.decode(Wire.encode(value), Object.class)).isEqualTo(value);
        }
    }

    @Test
    void aValueHasTheOldestVersionThatHoldsAllOfIt() {
        Point newer = new Point(1, null, List.of(2L));
        assertThat(Header.read(Wire.encode(point), 0)).isEqualTo(new Header("test.point", 1));
        assertThat(new String(Wire.encode(point), ISO_8859_1)).doesNotContain("added");
        for (Object value : List.of(
                newer,
                new Counter(1, false),
                new Counter(0, true),
                new NewShape(),
                new Drawing(point, List.of(newer)),
                new Drawing(new NewShape(), List.of()))) {
            assertThatThrownBy(() -> Wire.decode(Wire.encode(value), Object.class))
                    .hasMessageContaining("version " + FUTURE + ", which needs a newer release");
        }
        assertThat(Wire.decode(Wire.encode(new Counter(0, false)), Counter.class))
                .isEqualTo(new Counter(0, false));
        assertThat(Wire.unpack(Wire.pack(newer), Point.class)).isEqualTo(newer);
    }

    private static byte[] point(Map<String, Object> fields) {
        return new Header("test.point", 1).before(Wire.pack(fields));
    }

    private static void assertRefused(byte[] bytes, String why) {
        assertThatThrownBy(() -> Wire.decode(bytes, Shape.class))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining(why);
    }
}
