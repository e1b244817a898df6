package clickledger.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.AttemptPacker;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import java.util.ArrayList;
import java.util.Collections;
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
    void theStoredFormsNeverChange() {
        Attempt first = new Attempt(UUID, 17, 4211, 1_800_000_000_000L, 250_000, "p");
        Attempt second = new Attempt("c", 20, 4211, 1_800_000_000_255L, 250_000, "pq");
        String id = "000194f6c25f0a4c539d516f1f0c7b2a11";

        byte[] asRow = HexFormat.of().parseHex(id + "11" + "f320" + "80a0f1c2b134" + "90a10f" + "0270");
        assertThat(VarintRows.toBlocks(asRow, 0)).isEqualTo(AttemptRows.pack(List.of(first)));
        assertThat(HexFormat.of().formatHex(AttemptRows.pack(List.of(first, second))))
                .isEqualTo("0100130101" + "1102" + "f32000" + "80a0f1c2b13408" + "90a10f00" + "0201" + "0c" + "00ff"
                        + "02" + "7071" + id + "0163");
    }

    @Test
    void joinedBatchesOfAnyShapeComeBackByRowsByRunsAndThroughTheOldForm() {
        AttemptPacker packer = new AttemptPacker();
        for (int seed = 0; seed < 600; seed++) {
            Random random = new Random(seed);
            List<Attempt> attempts = new ArrayList<>();
            ByteWriter joined = new ByteWriter(0);
            for (int batches = random.nextInt(1, 5); batches > 0; batches--) {
                List<Attempt> batch = batchOfOneShape(random);
                batch.forEach(attempt -> attempt.addTo(packer));
                byte[] packed = packer.finish();
                assertThat(packed).as("seed %d", seed).isEqualTo(AttemptRows.pack(batch));
                joined.write(packed, 0, packed.length);
                attempts.addAll(batch);
            }
            AttemptRows rows = new AttemptRows(joined.toArray());
            byte[] old = asVarintRows(attempts);

            assertThat(rows.count()).isEqualTo(attempts.size());
            assertThat(inAnyOrder(rows.again(), random)).as("seed %d", seed).isEqualTo(attempts);
            assertThat(byColumns(rows)).as("seed %d", seed).isEqualTo(attempts);
            assertThat(rows.plainBytes()).as("seed %d", seed).isGreaterThanOrEqualTo(old.length);
            assertThat(byColumns(new AttemptRows(VarintRows.toBlocks(old, 0))))
                    .as("seed %d", seed)
                    .isEqualTo(attempts);
        }
    }

    @Test
    void aPackedIdHasTheKeyOfItsText() {
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            String id = i % 10 == 0 ? "c" + random.nextLong() : uuid(random);

            assertThat(Partitions.keyOfPackedId(ClickIds.pack(id), 0)).as(id).isEqualTo(Partitions.keyOfClickId(id));
        }
    }

    /** As logs before format version 3 hold them. */
    private static byte[] asVarintRows(List<Attempt> attempts) {
        ByteWriter out = new ByteWriter(0);
        for (Attempt attempt : attempts) {
            byte[] id = ClickIds.pack(attempt.clickId());
            byte[] source =
                    attempt.source() == null ? new byte[0] : attempt.source().getBytes(UTF_8);
            out.write(id, 0, id.length);
            out.writeUnsigned(attempt.advertiserId());
            out.writeUnsigned(attempt.adId());
            out.writeUnsigned(attempt.eventTimeMs());
            out.writeUnsigned(attempt.costMicros());
            out.writeUnsigned(attempt.source() == null ? 0 : source.length + 1L);
            out.write(source, 0, source.length);
        }
        return out.toArray();
    }

    private static List<Attempt> inAnyOrder(AttemptRows rows, Random random) {
        record Place(int index, int blockStart, int row) {}
        List<Place> places = new ArrayList<>();
        while (rows.next()) {
            boolean begins = places.isEmpty() || places.getLast().blockStart != rows.blockStart();
            places.add(new Place(places.size(), rows.blockStart(), begins ? 0 : places.getLast().row + 1));
        }
        Collections.shuffle(places, random);
        Attempt[] read = new Attempt[places.size()];
        for (Place place : places) {
            rows.moveTo(place.blockStart, place.row);
            read[place.index] = rows.toAttempt();
        }
        return List.of(read);
    }

    private static List<Attempt> byColumns(AttemptRows rows) {
        List<Attempt> read = new ArrayList<>();
        AttemptRows sources = rows.again();
        for (AttemptColumns run = new AttemptColumns(); run.fill(rows); ) {
            assertThat(read.size() % AttemptColumns.CAPACITY)
                    .as("only the last run is short")
                    .isZero();
            for (int row = 0; row < run.size() && sources.next(); row++) {
                String id = ClickIds.unpack(run.array(), run.start(row));
                read.add(new Attempt(
                        id,
                        run.advertiserId(row),
                        run.adId(row),
                        run.eventTimeMs(row),
                        run.costMicros(row),
                        sources.source()));
            }
        }
        return read;
    }

    private static List<Attempt> batchOfOneShape(Random random) {
        LongSupplier[] numbers = new LongSupplier[4];
        for (int i = 0; i < numbers.length; i++) {
            long base = random.nextLong() >> random.nextInt(Long.SIZE);
            int width = random.nextInt(Long.SIZE + 1);
            numbers[i] = () -> base + (width == 0 ? 0 : random.nextLong() >>> -width);
        }
        int ids = random.nextInt(4);
        int withoutSource = random.nextInt(5);
        String prefix = "https://é.example.org/a/long/path/".substring(0, random.nextInt(34));
        int longestSuffix = 1 << random.nextInt(7);
        return Stream.generate(() -> new Attempt(
                        switch (ids == 3 ? random.nextInt(3) : ids) {
                            case 0 -> uuid(random);
                            case 1 -> "" + random.nextInt(10);
                            default -> "x".repeat(random.nextInt(1, 129));
                        },
                        numbers[0].getAsLong(),
                        numbers[1].getAsLong(),
                        numbers[2].getAsLong(),
                        numbers[3].getAsLong(),
                        random.nextInt(4) < withoutSource
                                ? null
                                : prefix
                                        + (random.nextInt(50) == 0 ? "\0" : "a").repeat(random.nextInt(longestSuffix))))
                .limit(random.nextInt(1 << random.nextInt(11)))
                .toList();
    }

    private static String uuid(Random random) {
        return new java.util.UUID(random.nextLong(), random.nextLong()).toString();
    }

    @Test
    void theRoutesNeverChange() {
        assertThat(Partitions.ofKey(Partitions.keyOfClickId("123456789"))).isEqualTo((int) (0xE3069283L % 512));
        assertThat(Partitions.ofAdvertiser(17)).isEqualTo(17 * 618_041 % 1_000_003 % 512);
    }
}
