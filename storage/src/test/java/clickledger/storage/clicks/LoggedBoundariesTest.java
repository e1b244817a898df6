package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.coldClicks;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ByteReader;
import clickledger.core.clicks.OlderWrites;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Header;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.migration.Migration;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Derived;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica ends batches and segments where the log says, whatever its own limits are. */
class LoggedBoundariesTest {
    private static final int SMALL_SEGMENTS = 100;
    private static final int HUGE_SEGMENTS = 4_000_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReplicaWithOtherLimitsEndsEverythingWhereTheLeaderDid(long seed) {
        LoneShard leader = afterRandomTraffic(seed, FormatVersion.newest());

        assertGoesOnFrom(leader, replay(leader.log));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aLogOf020KeepsItsRollsWhereverItEnds(long seed) {
        LoneShard leader = withEntriesOf020(seed);
        List<byte[]> migrated = leader.log.stream()
                .map(entry -> Migration.entry(ShardId.click(0), as020(entry)))
                .toList();

        assertGoesOnFrom(leader, replay(migrated));
        // With an archive that lags, only the next writes show a roll.
        assertGoesOnFrom(
                leader,
                replay(migrated.stream().filter(entry -> !isListing(entry)).toList()));

        // Here the old release rolled after its last entry, and nothing in the log says so.
        int rolled = IntStream.range(0, leader.log.size())
                .filter(index -> rolls(leader.log.get(index)))
                .skip(seed)
                .findFirst()
                .orElseThrow();
        LoneShard cutShort = replay(migrated.subList(0, rolled + 1));
        LoneShard thatRolled = replay(leader.log.subList(0, rolled + 1));
        assertThat(segments(cutShort)).isEqualTo(segments(thatRolled));
        assertThat(batches(cutShort)).isEqualTo(batches(thatRolled));

        // Here only its listing does, which must count before any new entry comes.
        int listed = IntStream.range(rolled, migrated.size())
                .filter(index -> isListing(migrated.get(index)))
                .findFirst()
                .orElseThrow();
        assertThat(justReplayed(migrated.subList(0, listed + 1)).status().batches())
                .isEqualTo(
                        justReplayed(leader.log.subList(0, listed + 1)).status().batches());
    }

    /** A replica that had saved these entries under 0.2.0 keeps their runs in that release's bytes. */
    @Test
    void noRunThatIsMadeFromALogOf020IsCompared() {
        LoneShard leader = withEntriesOf020(1);
        LoneShard migrated = replay(leader.log.stream()
                .map(entry -> Migration.entry(ShardId.click(0), as020(entry)))
                .toList());

        assertThat(comparedRuns(replay(leader.log))).isNotEmpty();
        assertThat(comparedRuns(migrated)).isEmpty();

        for (int run = 0; run < 2; run++) {
            migrated.store(voidOf("later", "new-" + run, null));
            migrated.call(new SaveCheckpoint());
            migrated.settle();
        }
        assertThat(comparedRuns(migrated)).isNotEmpty();
    }

    private static List<StateDigest> comparedRuns(LoneShard shard) {
        return shard.digests().stream()
                .filter(digest -> digest.kind() == Derived.VERDICT_RUN)
                .toList();
    }

    @Test
    void noBatchOutgrowsALedgersEntry() {
        LoneShard leader = shard(HUGE_SEGMENTS);
        for (int request = 0; request < 3; request++) {
            String prefix = request + "-";
            leader.store(IntStream.range(0, 170_000)
                    .mapToObj(
                            i -> new Attempt(prefix + i, Long.MAX_VALUE, Long.MAX_VALUE - i, START_MS, 1L << 39, null))
                    .toArray(Attempt[]::new));
        }

        assertThat(leader.netClicks()).isEqualTo(510_000);
        assertThat(leader.ledgers.stream().flatMap(ledger -> ledger.batches.stream()))
                .allMatch(batch -> batch.rows().length < DeltaBatch.MAX_ROW_BYTES / 2);
    }

    private static LoneShard withEntriesOf020(long seed) {
        LoneShard leader = afterRandomTraffic(seed, 3);
        leader.log.removeIf(entry -> Header.read(entry, 0).version() == 2);
        return leader;
    }

    private static LoneShard afterRandomTraffic(long seed, int formatVersion) {
        Random random = new Random(seed);
        LoneShard leader = shard(SMALL_SEGMENTS);
        leader.formatVersion = formatVersion;
        // Since it never learns of a delivery, its log lets a replay deliver every batch again.
        leader.ledgers.forEach(ledger -> ledger.losingAnswers = true);
        long nowMs = START_MS;
        for (int step = 0; step < 80; step++) {
            switch (random.nextInt(10)) {
                case 0 -> leader.store(voidOf("v" + step, random.nextInt(20) + "-0", null));
                case 1 -> leader.advanceTo(nowMs += random.nextInt(5) == 0 ? 20_000_000 : 400_000);
                case 2 -> leader.loop().run(random.nextInt(700));
                case 3 -> leader.call(new SaveCheckpoint());
                default -> leader.store(coldClicks(random.nextInt(40) + "-", 1 + random.nextInt(90)));
            }
        }
        leader.settle();
        return leader;
    }

    private static LoneShard replay(List<byte[]> log) {
        LoneShard replica = justReplayed(log);
        replica.settle();
        return replica;
    }

    private static LoneShard justReplayed(List<byte[]> log) {
        LoneShard replica = shard(HUGE_SEGMENTS);
        replica.log.addAll(log);
        replica.rebuild();
        return replica;
    }

    private static boolean isListing(byte[] entry) {
        return Header.read(entry, 0).id().equals("click.log.listing");
    }

    private static void assertGoesOnFrom(LoneShard leader, LoneShard replica) {
        assertThat(segments(leader)).hasSizeGreaterThan(10);
        assertThat(segments(replica)).startsWith(segments(leader).toArray(String[]::new));
        assertThat(batches(replica)).startsWith(batches(leader).toArray(String[]::new));
    }

    private static LoneShard shard(int segmentRows) {
        return new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.NONE, segmentRows));
    }

    private static List<String> segments(LoneShard shard) {
        List<ArchivedSegment> listed =
                shard.call(new ReadManifest(0, Long.MAX_VALUE)).segments();
        return listed.stream().map(segment -> segment.files().toString()).toList();
    }

    /** Those with rows, since idle replicas differ in how many ticks they have added. */
    private static List<String> batches(LoneShard shard) {
        return shard.ledgers.getFirst().batches.stream()
                .filter(batch -> batch.rows().length > 0)
                .map(batch -> batch.number() + " " + batch.throughMs() + " " + batch.endPosition() + " "
                        + HexFormat.of().formatHex(batch.rows()))
                .toList();
    }

    private static boolean rolls(byte[] entry) {
        Header header = Header.read(entry, 0);
        return header.id().equals("click.log.writes") && entry[header.sizeBytes() + Integer.BYTES] == 1;
    }

    /** Leaves out what 0.2.0 didn't log: the boundaries and the digest. Its attempts were rows. */
    private static byte[] as020(byte[] entry) {
        Header header = Header.read(entry, 0);
        byte[] body = Arrays.copyOfRange(entry, header.sizeBytes(), entry.length);
        if (!header.id().equals("click.log.writes")) {
            return isListing(entry) ? oldEntry('l', body.length, body) : oldEntry('c', 0, new byte[0]);
        }
        ByteReader added = new ByteReader(body, Integer.BYTES, body.length);
        added.readByte();
        assertThat(added.readUnsigned()).as("batch ends").isZero();
        added.readSigned();
        added.readSigned();
        int recordBytes = ByteBuffer.wrap(body).getInt() + Integer.BYTES - added.position();
        int recordEnd = added.position() + recordBytes;
        byte[] rows = OlderWrites.varintRows(new AttemptRows(body, recordEnd, body.length));
        return oldEntry(
                'w',
                recordBytes,
                ByteBuffer.allocate(recordBytes + rows.length)
                        .put(body, added.position(), recordBytes)
                        .put(rows)
                        .array());
    }

    private static byte[] oldEntry(char kind, int recordBytes, byte[] rest) {
        return ByteBuffer.allocate(2 + Integer.BYTES + rest.length)
                .put((byte) 2)
                .put((byte) kind)
                .putInt(recordBytes)
                .put(rest)
                .array();
    }
}
