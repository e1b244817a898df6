package clickledger.cluster.config;

import clickledger.core.model.ClusterSpec.Salting;
import clickledger.core.model.Partitions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.function.Function;

/**
 * One named setting, and the list of all of them.
 *
 * @param fallback the text of the default; empty if the reader of the setting works the default out
 * @param expected what a right value looks like, for the error message
 */
public record Setting<T>(String name, String fallback, String expected, Function<String, T> parser) {
    public static final Setting<ZoneId> BILLING_ZONE = new Setting<>(
            "billing.zone",
            "UTC",
            "a time zone such as Asia/Tokyo, with an offset in whole minutes",
            SettingText::zone);
    public static final Setting<Duration> BILLING_GRACE =
            duration("billing.grace", "6h15m", Duration.ZERO, Duration.ofDays(7));
    public static final Setting<Currency> BILLING_CURRENCY =
            new Setting<>("billing.currency", "USD", "an ISO 4217 code such as USD", SettingText::currency);
    public static final Setting<Salting> SALTING = choice("salting", "hot", Salting.class);
    public static final Setting<Integer> SHARDS = number("shards", "", 1, Partitions.COUNT);
    public static final Setting<Integer> LEDGER_SHARDS = number("ledger.shards", "", 1, Partitions.COUNT);
    public static final Setting<Integer> REPLICAS = number("replicas", "", 1, Tolerance.MAX_REPLICAS);
    public static final Setting<Integer> SEGMENT_ROWS = number("segment.rows", "1000000", 1000, 4_000_000);
    public static final Setting<Purpose> PURPOSE = choice("purpose", "production", Purpose.class);

    public static final int MAX_NODE_ID = 10_000;
    public static final Setting<Integer> NODE_ID = number("node.id", "", 1, MAX_NODE_ID);
    public static final Setting<Integer> NODE_GENERATION = number("node.generation", "0", 0, 1_000_000);
    public static final Setting<Path> DATA_DIR = new Setting<>("data.dir", "", "a folder", Path::of);
    public static final Setting<Path> STATE_DIR = new Setting<>("state.dir", "", "a folder", Path::of);
    public static final Setting<InetSocketAddress> HTTP_LISTEN = address("http.listen");
    public static final Setting<InetSocketAddress> PEER_LISTEN = address("peer.listen");
    public static final Setting<TlsEnd> HTTP_TLS = choice("http.tls", "node", TlsEnd.class);
    public static final Setting<Path> HTTP_CERTIFICATE =
            new Setting<>("http.certificate", "node.pem", "a PEM file", Path::of);
    public static final Setting<Path> HTTP_KEY = new Setting<>("http.key", "node.key", "a PKCS #8 PEM file", Path::of);
    public static final Setting<Validity> ADMIN_TOKEN = choice("admin.token", "valid", Validity.class);
    public static final Setting<Path> PORTAL_KEYS = new Setting<>("portal.keys", "", "a file with a JWK set", Path::of);
    public static final Setting<String> PORTAL_AUDIENCE = new Setting<>("portal.audience", "", "a text", text -> text);
    public static final Setting<Long> MEMORY_HEAP = bytes("memory.heap", "", "64m");
    public static final Setting<Long> MEMORY_IDS = bytes("memory.ids", "");
    public static final Setting<Long> DISK_RESERVE = bytes("disk.reserve", "1g");
    public static final Setting<Long> LOG_KEEP = bytes("log.keep", "512m");
    public static final Setting<Duration> RETENTION_HOT =
            duration("retention.hot", "62d", Duration.ofDays(1), Duration.ofDays(36_500));
    public static final Setting<Path> COLD_DIR = new Setting<>("cold.dir", "cold", "a folder", Path::of);
    public static final Setting<Long> COPY_RATE = bytes("copy.rate", "2g", "1k");
    public static final Setting<Long> SCRUB_RATE = bytes("scrub.rate", "16m", "1k");
    public static final Setting<Integer> SLOW_MS = number("slow.ms", "15", 1, 60_000);
    public static final Setting<Duration> HEAL_AFTER = new Setting<>(
            "heal.after",
            "30m",
            "a duration such as 30m, from 10s to 30d, or never",
            text -> text.equals("never")
                    ? Duration.ofMillis(Long.MAX_VALUE)
                    : SettingText.within(SettingText.duration(text), Duration.ofSeconds(10), Duration.ofDays(30)));
    public static final Setting<Integer> RECOUNT_THREADS = number("recount.threads", "", 1, 256);
    public static final Setting<Long> RECOUNT_MEMORY = bytes("recount.memory", "1g");
    public static final Setting<Long> RECOUNT_SPILL = bytes("recount.spill", "32g");

    public static final Setting<BucketUrl> BACKUP_URL = bucket("backup.url");
    public static final Setting<Duration> BACKUP_INTERVAL = new Setting<>(
            "backup.interval",
            "90s",
            "a duration such as 90s, from 1s to 1d",
            text -> SettingText.within(SettingText.duration(text), Duration.ofSeconds(1), Duration.ofDays(1)));
    public static final Setting<Integer> BACKUP_KEEP = number("backup.keep", "5", 1, 1000);

    public static final Setting<BucketUrl> OFFLOAD_URL = bucket("offload.url");
    public static final Setting<BucketUrl> OFFLOAD_MIRROR = bucket("offload.mirror");
    public static final Setting<Long> OFFLOAD_CACHE = bytes("offload.cache", "64g", "64m");

    /** Fixed when the cluster is created. */
    public static final List<Setting<?>> OF_CLUSTER = List.of(
            BILLING_ZONE,
            BILLING_GRACE,
            BILLING_CURRENCY,
            SALTING,
            SHARDS,
            LEDGER_SHARDS,
            REPLICAS,
            SEGMENT_ROWS,
            PURPOSE);

    /** Read from {@code node.properties} at each start. */
    public static final List<Setting<?>> OF_NODE = List.of(
            NODE_ID,
            NODE_GENERATION,
            DATA_DIR,
            STATE_DIR,
            HTTP_LISTEN,
            PEER_LISTEN,
            HTTP_TLS,
            HTTP_CERTIFICATE,
            HTTP_KEY,
            ADMIN_TOKEN,
            PORTAL_KEYS,
            PORTAL_AUDIENCE,
            MEMORY_HEAP,
            MEMORY_IDS,
            RECOUNT_THREADS,
            RECOUNT_MEMORY,
            RECOUNT_SPILL,
            DISK_RESERVE,
            LOG_KEEP,
            RETENTION_HOT,
            COLD_DIR,
            COPY_RATE,
            SCRUB_RATE,
            SLOW_MS,
            HEAL_AFTER,
            OFFLOAD_URL,
            OFFLOAD_MIRROR,
            OFFLOAD_CACHE,
            BACKUP_URL,
            BACKUP_INTERVAL,
            BACKUP_KEEP);

    /** Whether a cluster's bills are real. */
    public enum Purpose {
        PRODUCTION,
        TEST
    }

    /** Who ends the TLS connections of clients. */
    public enum TlsEnd {
        NODE,
        PROXY
    }

    /** Whether a node honours the token that creation made. */
    public enum Validity {
        VALID,
        REVOKED
    }

    T parse(String text) {
        try {
            return parser.apply(text.strip());
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
            throw new ConfigException("setting " + name + " is '" + text + "', but must be " + expected);
        }
    }

    /** Its refusal doesn't repeat the text, where someone may have put a secret. */
    private static Setting<BucketUrl> bucket(String name) {
        return new Setting<>(name, "", BucketUrl.FORM, text -> {
            try {
                return BucketUrl.parse(text);
            } catch (IllegalArgumentException e) {
                throw new ConfigException("setting " + name + " is wrong: " + e.getMessage());
            }
        });
    }

    private static Setting<Integer> number(String name, String fallback, int min, int max) {
        return new Setting<>(
                name,
                fallback,
                "a whole number from " + min + " to " + max,
                text -> SettingText.within(Integer.parseInt(text), min, max));
    }

    private static Setting<Duration> duration(String name, String fallback, Duration min, Duration max) {
        return new Setting<>(
                name,
                fallback,
                "a duration such as " + fallback + ", from " + min.toDays() + " to " + max.toDays() + " days",
                text -> SettingText.within(SettingText.duration(text), min, max));
    }

    private static Setting<Long> bytes(String name, String fallback) {
        return new Setting<>(name, fallback, "a size such as 512m or 4g", SettingText::bytes);
    }

    private static Setting<Long> bytes(String name, String fallback, String least) {
        return new Setting<>(
                name,
                fallback,
                "a size such as 512m or 4g, and at least " + least,
                text -> SettingText.within(SettingText.bytes(text), SettingText.bytes(least), Long.MAX_VALUE));
    }

    private static Setting<InetSocketAddress> address(String name) {
        return new Setting<>(name, "", "an address such as 0.0.0.0:7400", SettingText::address);
    }

    private static <E extends Enum<E>> Setting<E> choice(String name, String fallback, Class<E> type) {
        return new Setting<>(
                name, fallback, "one of " + SettingText.choices(type), text -> SettingText.choice(text, type));
    }
}
