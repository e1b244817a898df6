package clickledger.core.sealing;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All seals from the cluster's first period on. The older ones lie in files, so that neither memory nor checkpoints
 * grow by a seal a day. It is immutable, and so safe for any thread.
 *
 * @param seals those that follow the volumes. The newest is always among them
 * @param volumes null if there are none
 */
@Format("periods.checkpoint")
record SealChain(List<Seal> seals, @Since(1) @Nullable List<Volume> volumes) {
    static final SealChain EMPTY = new SealChain(List.of(), null);

    /** A volume has as many, unless a restore ends it. As many more stay in memory, since they are the ones in demand. */
    static final int VOLUME_SEALS = 32;

    /**
     * Consecutive seals of one cluster, as a file.
     *
     * @param firstInvoiceNumbers of each ledger shard in each period, so that a list of invoices reads no volume
     */
    record Volume(FileRef file, String clusterId, int firstPeriod, int periods, long[] firstInvoiceNumbers) {
        int endPeriod() {
            return firstPeriod + periods;
        }

        private List<Seal> read(FileStore store) {
            CheckedFile stored = new CheckedFile(store, file);
            return Wire.decode(stored.read(0, Math.toIntExact(stored.length())), Content.class)
                    .seals();
        }

        private static Volume write(FileStore store, List<Seal> seals) {
            Seal first = seals.getFirst();
            long[] numbers = seals.stream()
                    .flatMap(seal -> seal.ledgers().values().stream())
                    .mapToLong(Seal.LedgerClose::firstInvoiceNumber)
                    .toArray();
            try (CheckedFile.Writer file =
                    new CheckedFile.Writer(store, BillingCalendar.name(first.period()) + ".seals")) {
                file.write(Wire.encode(new Content(seals)));
                Volume written = new Volume(file.finish(), first.clusterId(), first.period(), seals.size(), numbers);
                // It is about to be this replica's only copy of these seals.
                if (!written.read(store).equals(seals)) {
                    throw new IllegalStateException(written.file().name() + " reads back as something else");
                }
                return written;
            }
        }
    }

    @Format("periods.volume")
    private record Content(List<Seal> seals) {}

    SealChain plus(Seal next) {
        return new SealChain(Stream.concat(seals.stream(), Stream.of(next)).toList(), volumes);
    }

    /** Without its newest seal, if that has this hash. The first seal after the volumes stays. */
    Optional<SealChain> without(String hash) {
        return seals.size() > (volumes == null ? 0 : 1)
                        && seals.getLast().hash().equals(hash)
                ? Optional.of(new SealChain(List.copyOf(seals.subList(0, seals.size() - 1)), volumes))
                : Optional.empty();
    }

    /** Its volumes, and the seals that follow them in a later state of the chain. */
    SealChain followedBy(SealChain later) {
        return new SealChain(
                later.seals.stream().filter(seal -> !isFiled(seal.period())).toList(), volumes);
    }

    boolean isDueForFiling() {
        return seals.size() >= 2 * VOLUME_SEALS;
    }

    /** Moves seals to files. The result follows from the seals alone, however often this was called before. */
    SealChain filed(FileStore store) {
        List<Volume> all = new ArrayList<>(allVolumes());
        List<Seal> rest = seals;
        while (rest.size() >= 2 * VOLUME_SEALS) {
            String clusterId = rest.getFirst().clusterId();
            List<Seal> oldest = rest.stream()
                    .limit(VOLUME_SEALS)
                    .takeWhile(seal -> seal.clusterId().equals(clusterId))
                    .toList();
            all.add(Volume.write(store, oldest));
            rest = rest.subList(oldest.size(), rest.size());
        }
        return new SealChain(List.copyOf(rest), all.isEmpty() ? null : List.copyOf(all));
    }

    List<FileRef> files() {
        return allVolumes().stream().map(Volume::file).toList();
    }

    @Nullable
    Seal last() {
        return seals.isEmpty() ? null : seals.getLast();
    }

    /** Whether {@link #between} would read a file for this period. */
    boolean isFiled(int period) {
        return volumes != null && period < volumes.getLast().endPeriod();
    }

    /** In order. It reads the volumes that it needs. */
    List<Seal> between(FileStore store, int fromPeriod, int endPeriod) {
        Stream<Seal> filed = allVolumes().stream()
                .filter(volume -> volume.endPeriod() > fromPeriod && volume.firstPeriod() < endPeriod)
                .flatMap(volume -> volume.read(store).stream());
        return Stream.concat(filed, seals.stream())
                .filter(seal -> seal.period() >= fromPeriod && seal.period() < endPeriod)
                .toList();
    }

    /** Of a sealed period. */
    GetNumbering.Numbering numbering(int period, int ledgerShard) {
        if (!isFiled(period)) {
            Seal seal = seals.get(period - seals.getFirst().period());
            return new GetNumbering.Numbering(
                    ClusterSpec.seriesOf(seal.clusterId()),
                    seal.ledgers().get(ShardId.ledger(ledgerShard)).firstInvoiceNumber());
        }
        Volume volume = allVolumes().stream()
                .filter(each -> period < each.endPeriod())
                .findFirst()
                .orElseThrow();
        long[] numbers = volume.firstInvoiceNumbers();
        int shards = numbers.length / volume.periods();
        return new GetNumbering.Numbering(
                ClusterSpec.seriesOf(volume.clusterId()),
                numbers[(period - volume.firstPeriod()) * shards + ledgerShard]);
    }

    /** How many of the first seals other clusters gave, before this one was restored from them. */
    int inheritedBy(String clusterId) {
        Stream<String> filed = allVolumes().stream()
                .flatMap(volume -> Collections.nCopies(volume.periods(), volume.clusterId()).stream());
        return (int) Stream.concat(filed, seals.stream().map(Seal::clusterId))
                .takeWhile(id -> !id.equals(clusterId))
                .count();
    }

    private List<Volume> allVolumes() {
        return Objects.requireNonNullElse(volumes, List.of());
    }
}
