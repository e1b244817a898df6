package clickledger.core.clicks.archive;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names archive files after their segment and their content, so that one name never has two contents. */
public final class ArchiveNames {
    public static final String VERDICTS_PREFIX = "verdicts-";

    /** Of the segments' files. */
    static final List<String> PREFIXES = List.of("attempts-", VERDICTS_PREFIX);

    public static final String DAY_PREFIX = "manifest-";
    private static final int HASH_DIGITS = 16;
    private static final Pattern NAME = Pattern.compile("[a-z]+-click-\\d+-(\\d+)-[0-9a-f]+\\.parquet");
    private static final Pattern STORER = Pattern.compile("[a-z_]+-click-(\\d{1,3})-[-0-9a-f]+\\.parquet");

    private ArchiveNames() {}

    /** {@code table} is {@code attempts} or {@code verdicts}. */
    public static String of(String table, ShardId shard, long segment, String sha256) {
        return String.format(
                Locale.ROOT, "%s-%s-%010d-%s.parquet", table, shard, segment, sha256.substring(0, HASH_DIGITS));
    }

    /** A {@link CarriedFile}. Patterns such as {@code attempts*} match it too, so SQL over an export can't overlook it. */
    public static String ofCarried(String table, ShardId shard, int period, String sha256) {
        return ofPeriod(table + "_carried", shard, period, sha256);
    }

    public static String ofSources(ShardId shard, int period, String sha256) {
        return ofPeriod("sources", shard, period, sha256);
    }

    private static String ofPeriod(String table, ShardId shard, int period, String sha256) {
        return table + "-" + shard + "-" + BillingCalendar.name(period) + "-" + sha256.substring(0, HASH_DIGITS)
                + FileStore.ARCHIVE_SUFFIX;
    }

    /** The part of the manifest that ends at the period's cut. */
    public static String ofDay(int period) {
        return DAY_PREFIX + BillingCalendar.name(period) + CheckpointPart.SUFFIX;
    }

    /** The name {@link #ofDay} for the period in a name {@link #ofCarried}. */
    public static String dayOfCarried(String name) {
        return DAY_PREFIX + name.replaceFirst(".*-(\\d{4}-\\d\\d-\\d\\d)-.*", "$1") + CheckpointPart.SUFFIX;
    }

    /** Whether a file's name or path is one {@link #ofDay}. */
    public static boolean isOfADay(String path) {
        return path.contains(DAY_PREFIX) && path.endsWith(CheckpointPart.SUFFIX);
    }

    /** A child has its ancestors' Parquet files under their own names. */
    public static boolean isStoredBy(ShardId shard, String name) {
        return name.contains("-" + shard + "-");
    }

    /** Empty for a file that is no Parquet file of the archive. */
    public static Optional<ShardId> storerOf(String name) {
        Matcher matcher = STORER.matcher(name);
        return matcher.matches() ? Optional.of(ShardId.click(Integer.parseInt(matcher.group(1)))) : Optional.empty();
    }

    /** Empty for a file that is no Parquet file of the archive. */
    public static OptionalLong segmentOf(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    /** How the names of its table's files begin for a thousand segments, its own among them. It is the whole name of any other file. */
    public static String startOfItsThousand(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches() ? name.substring(0, matcher.end(1) - 3) : name;
    }

    /** Whether an archive file's name ends with the start of this SHA-256. */
    public static boolean hasHash(String name, String sha256) {
        return name.endsWith("-" + sha256.substring(0, HASH_DIGITS) + FileStore.ARCHIVE_SUFFIX);
    }

    public static OptionalLong lastSegmentOf(List<FileRef> files) {
        return files.stream()
                .flatMapToLong(file -> segmentOf(file.name()).stream())
                .max();
    }
}
