package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import clickledger.testkit.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A whole click shard loses manifests of its days, and has only its Parquet files to make them from. */
class LostManifestTest {
    private static final int DAYS = 4;
    private static final ShardId SHARD = ShardId.click(0);

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 100));
    private List<FileRef> manifests = List.of();

    @BeforeEach
    void liveSomeDays() {
        for (int day = 0; day < DAYS; day++) {
            long nowMs = LoneShard.START_MS + day * DAY_MS;
            shard.advanceTo(nowMs);
            shard.settle();
            keepEvidenceOf(shard.spec().calendar().firstUncutPeriod(nowMs) - 1);
            shard.store(IntStream.range(150 * day, 150 * day + 150)
                    .mapToObj(id -> new Attempt("c" + id, 17, id % 7 + 1, nowMs - id, 250_000, "pub-" + id % 5))
                    .toArray(Attempt[]::new));
            shard.store(new FraudVerdict("v" + day, "c" + 150 * day, FraudVerdict.Action.VOID, "farm", null, "admin"));
            shard.advanceTo(nowMs + 60_000);
            shard.store(new Attempt("late" + day, 1, 2, nowMs, 3, null));
            shard.settle();
        }
        shard.advanceTo(LoneShard.START_MS + (DAYS + 1) * DAY_MS);
        shard.settle();
        shard.loop().run(700_000);
        manifests =
                shard.checkpoint.files().stream().filter(CheckpointPart::isPart).toList();
        assertThat(manifests).hasSizeGreaterThan(2);
    }

    @Test
    void eachIsMadeAgainByteForByteAloneOrWithAllTheOthers() {
        assertThat(CheckpointPart.namedBy(shard.files(), manifests.get(1)))
                .anyMatch(file -> file.name().startsWith("sources-"))
                .anyMatch(file -> file.name().startsWith("verdicts-"));
        for (List<FileRef> lost : Stream.concat(manifests.stream().map(List::of), Stream.of(manifests))
                .toList()) {
            List<byte[]> before = contents(lost);

            var _ = shard.restore(lost);

            assertThat(contents(lost)).containsExactlyElementsOf(before);
        }
    }

    @Test
    void noneIsMadeFromADayThatLacksAnyOfItsFiles() {
        FileRef manifest = manifests.get(1);
        for (FileRef file : CheckpointPart.namedBy(shard.files(), manifest)) {
            byte[] sound = shard.files().bytes(file.name());

            var _ = shard.restore(List.of(manifest, file));

            assertThat(shard.files().exists(manifest.name())).as(file.name()).isFalse();
            var _ = write(file.name(), sound);
        }
    }

    /** A recount begins with that list, and may need none of the lost file's rows. */
    @Test
    @KnownIssue(failsWith = "the listing past a day with two lost files")
    void theArchiveIsListedThoughADayHasLostItsManifestAndAnotherFile() {
        FileRef manifest = manifests.get(1);
        FileRef file = CheckpointPart.namedBy(shard.files(), manifest).getFirst();
        ReadManifest read = new ReadManifest(Long.MIN_VALUE, LoneShard.START_MS + DAYS * DAY_MS);
        var _ = shard.restore(List.of(file));
        shard.restart();
        assertThat(shard.call(read).segments()).isNotEmpty();

        var _ = shard.restore(List.of(manifest));
        shard.restart();

        assertThatCode(() -> shard.call(read))
                .as("the listing past a day with two lost files")
                .doesNotThrowAnyException();
    }

    private void keepEvidenceOf(int period) {
        byte[] content = {(byte) period};
        String hash = Sha256.hex(List.of(content));
        List<FileRef> files = Stream.of(
                        ArchiveNames.ofCarried("attempts", SHARD, period, hash),
                        ArchiveNames.ofCarried("verdicts", SHARD, period, hash),
                        ArchiveNames.ofSources(SHARD, period, hash))
                .map(name -> write(name, content))
                .toList();
        shard.call(new RecountEvidence.Keep(files, shard.node()));
    }

    private FileRef write(String name, byte[] content) {
        try (FileStore.Sink sink = shard.files().create(name)) {
            sink.write(content);
            return sink.finish();
        }
    }

    private List<byte[]> contents(List<FileRef> files) {
        return files.stream().map(file -> shard.files().bytes(file.name())).toList();
    }
}
