package clickledger.kafka;

import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.NO_DEFAULT_VALUE;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.PASSWORD;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import clickledger.client.Batch;
import clickledger.client.ClickLedgerClient;
import clickledger.client.ClientOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.transforms.Transformation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connector's settings, and what may be wrong with them. */
final class SinkSettings extends AbstractConfig {
    private static final Logger LOG = LoggerFactory.getLogger(SinkSettings.class);
    private static final String PREFIX = "clickledger.";
    private static final String URLS = PREFIX + "urls";
    private static final String TOKEN = PREFIX + "token";
    private static final String CA_FILE = PREFIX + "ca.file";
    private static final String KIND = PREFIX + "kind";
    private static final String FIELDS = PREFIX + "fields";
    private static final String CURRENCY = PREFIX + "currency";
    private static final String IGNORE = PREFIX + "ignore";
    private static final String TIMEOUT_MS = PREFIX + "timeout.ms";
    private static final String ALLOW_SKIPS = PREFIX + "allow.skipped.records";
    private static final String TOLERANCE = "errors.tolerance";
    private static final String DEAD_LETTER_TOPIC = "errors.deadletterqueue.topic.name";
    private static final String ISOLATION = "consumer.override.isolation.level";
    private static final String AUTO_COMMIT = "consumer.override.enable.auto.commit";
    private static final String OFFSET_RESET = "consumer.override.auto.offset.reset";
    private static final String ACKS = "producer.override.acks";
    private static final String TRANSFORMS = "transforms";
    private static final String CONVERTER = "value.converter";
    private static final String REPLACES_NULL = ".replace.null.with.default";
    private static final String IGNORES_DEFAULT = ".ignore.default.for.nullables";

    /** By their names or aliases. */
    private static final Pattern CONVERTERS_THAT_NEVER_FAIL =
            Pattern.compile("(org\\.apache\\.kafka\\.connect\\.\\w+\\.)?(ByteArray|String)(Converter)?");

    private static final Pattern TRANSFORMS_THAT_READ_NO_VALUE =
            Pattern.compile("org\\.apache\\.kafka\\.connect\\.transforms\\."
                    + "(Filter|RegexRouter|TimestampRouter|InsertHeader|DropHeaders|HoistField\\$Value|\\w+\\$Key)");

    static final String HOW_TO_KEEP_NULLS = "name the " + CONVERTER + " in the connector, with " + CONVERTER
            + REPLACES_NULL + "=false for JsonConverter or " + CONVERTER + IGNORES_DEFAULT
            + "=true for another, and set transforms.NAME" + REPLACES_NULL
            + "=false for each transform; with one that lacks that setting, as Flatten does, remove the default";

    private final Map<String, String> given;

    private SinkSettings(Map<String, String> given) {
        super(definition(), given, false);
        this.given = given;
    }

    static SinkSettings of(Map<String, String> given) {
        List<String> errors = validate(given).stream()
                .flatMap(value -> value.errorMessages().stream())
                .toList();
        if (!errors.isEmpty()) {
            throw new ConfigException(String.join("; ", errors));
        }
        return new SinkSettings(given);
    }

    static ConfigDef definition() {
        return new ConfigDef()
                .define(URLS, LIST, NO_DEFAULT_VALUE, HIGH, "The nodes' URLs.")
                .define(TOKEN, PASSWORD, NO_DEFAULT_VALUE, HIGH, "An ingest token, or a fraud token for verdicts.")
                .define(CA_FILE, STRING, "", HIGH, "A PEM file to trust, in place of the JVM's authorities.")
                .define(KIND, STRING, "clicks", ValidString.in("clicks", "verdicts"), HIGH, "What the records are.")
                .define(
                        FIELDS,
                        LIST,
                        "",
                        HIGH,
                        "Fields that the records name otherwise, as in click_id=id,ad_id=/ad/id.")
                .define(CURRENCY, STRING, "", HIGH, "The currency of the costs, for clicks that have no currency.")
                .define(
                        IGNORE,
                        LIST,
                        "",
                        HIGH,
                        "Unknown fields of verdicts that change nothing. A verdict with any other but note is rejected.")
                .define(
                        TIMEOUT_MS,
                        INT,
                        30_000,
                        Range.atLeast(1),
                        LOW,
                        "How long a task tries records before it logs an error and starts over with them.")
                .define(
                        ALLOW_SKIPS,
                        BOOLEAN,
                        false,
                        LOW,
                        "Accept that a record which fails in a converter or transform is lost if its dead letter is.");
    }

    static List<ConfigValue> validate(Map<String, String> given) {
        Map<String, ConfigValue> values = new HashMap<>(definition().validateAll(given));
        BiConsumer<String, String> refuse =
                (name, why) -> values.computeIfAbsent(name, ConfigValue::new).addErrorMessage(name + ": " + why);
        if (values.values().stream().allMatch(value -> value.errorMessages().isEmpty())) {
            SinkSettings settings = new SinkSettings(given);
            if (passes(URLS, settings::nodes, refuse)) {
                passes(TOKEN, settings::client, refuse);
            }
            if (passes(FIELDS, settings::renaming, refuse)) {
                passes(IGNORE, () -> settings.renaming().ignoring(settings.getList(IGNORE)), refuse);
                passes(CURRENCY, () -> settings.renaming().stating(settings.getString(CURRENCY)), refuse);
            }
        }
        for (String name : given.keySet()) {
            if (name.startsWith(PREFIX) && !values.containsKey(name)) {
                refuse.accept(name, "there is no such setting");
            }
        }
        validateConsumer(given, refuse);
        if (toleratesErrors(given)) {
            validateDeadLetters(given, refuse);
        }
        return new ArrayList<>(values.values());
    }

    /** A connector can't see the worker's settings, so it must override each that could lose a record. */
    private static void validateConsumer(Map<String, String> given, BiConsumer<String, String> refuse) {
        if (!text(given, ISOLATION).equals("read_committed")) {
            refuse.accept(ISOLATION, "set it to read_committed, or the records of aborted transactions would count");
        }
        if (!text(given, AUTO_COMMIT).equalsIgnoreCase("false")) {
            refuse.accept(AUTO_COMMIT, "set it to false, or records could be committed before they are confirmed");
        }
        if (!List.of("earliest", "none").contains(text(given, OFFSET_RESET))) {
            refuse.accept(
                    OFFSET_RESET,
                    "set it to earliest, or a restart before a partition's first commit could skip records");
        }
    }

    private static void validateDeadLetters(Map<String, String> given, BiConsumer<String, String> refuse) {
        if (text(given, DEAD_LETTER_TOPIC).isEmpty()) {
            refuse.accept(TOLERANCE, "'all' would drop bad records, so set " + DEAD_LETTER_TOPIC + " too");
        }
        if (!List.of("all", "-1").contains(text(given, ACKS))) {
            refuse.accept(ACKS, "set it to all, or a record could be committed before its dead letter is safe");
        }
        if (text(given, ALLOW_SKIPS).equalsIgnoreCase("true")) {
            return;
        }
        // A task never sees a record that fails in one of these, and Connect doesn't wait for its dead letter.
        String why = ". With " + TOLERANCE + "=all, a record that fails there is lost if its dead letter can't be"
                + " written. Or remove " + TOLERANCE + ", or accept that with " + ALLOW_SKIPS + "=true";
        for (String converter : List.of("key.converter", CONVERTER, "header.converter")) {
            if (!CONVERTERS_THAT_NEVER_FAIL.matcher(text(given, converter)).matches()) {
                refuse.accept(converter, "set it to org.apache.kafka.connect.converters.ByteArrayConverter" + why);
            }
        }
        if (!text(given, TRANSFORMS).isEmpty()) {
            refuse.accept(TRANSFORMS, "remove them" + why);
        }
    }

    private static boolean passes(String name, Runnable use, BiConsumer<String, String> refuse) {
        try {
            use.run();
            return true;
        } catch (IllegalArgumentException e) {
            refuse.accept(name, String.valueOf(e.getMessage()));
            return false;
        }
    }

    /** In valid settings, this means that there is a dead-letter topic. */
    static boolean toleratesErrors(Map<String, String> given) {
        return text(given, TOLERANCE).equalsIgnoreCase("all");
    }

    private static String text(Map<String, String> given, String name) {
        return Objects.toString(given.get(name), "").trim();
    }

    Batch.Kind kind() {
        return Batch.Kind.valueOf(getString(KIND).toUpperCase(Locale.ROOT));
    }

    FieldMapping mapping() {
        FieldMapping mapping = renaming().ignoring(getList(IGNORE)).stating(getString(CURRENCY));
        return keepsNulls(given) ? mapping.trustingDefaults() : mapping;
    }

    private FieldMapping renaming() {
        return new FieldMapping(kind(), getList(FIELDS));
    }

    /** Converters and transforms put defaults in unless told not to. The worker's converter ignores the connector's settings. */
    private static boolean keepsNulls(Map<String, String> given) {
        String converter = text(given, CONVERTER);
        boolean converterKeeps = converter.matches("(.*\\.)?Json(Converter)?")
                ? text(given, CONVERTER + REPLACES_NULL).equalsIgnoreCase("false")
                : !converter.isEmpty()
                        && text(given, CONVERTER + IGNORES_DEFAULT).equalsIgnoreCase("true");
        return converterKeeps
                && Stream.of(text(given, TRANSFORMS).split(",", -1))
                        .filter(name -> !name.isBlank())
                        .allMatch(name -> transformKeepsNulls(given, TRANSFORMS + "." + name.trim()));
    }

    private static boolean transformKeepsNulls(Map<String, String> given, String prefix) {
        String type = text(given, prefix + ".type");
        return TRANSFORMS_THAT_READ_NO_VALUE.matcher(type).matches()
                || (text(given, prefix + REPLACES_NULL).equalsIgnoreCase("false") && canKeepNulls(type));
    }

    /** Connect takes a setting that a transform lacks, as Flatten lacks this one, and as all do in older releases. */
    private static boolean canKeepNulls(String type) {
        try (Transformation<?> transform = Class.forName(type, false, SinkSettings.class.getClassLoader())
                .asSubclass(Transformation.class)
                .getConstructor()
                .newInstance()) {
            return transform.config().names().contains(REPLACES_NULL.substring(1));
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            LOG.warn("can't tell whether the transform {} keeps nulls: {}", type, e.toString());
            return false;
        }
    }

    ClientOptions client() {
        ClientOptions options = nodes().token(getPassword(TOKEN).value())
                .writeTimeout(Duration.ofMillis(getInt(TIMEOUT_MS)))
                .waitForClusterTime(false);
        return getString(CA_FILE).isEmpty() ? options : options.caFile(Path.of(getString(CA_FILE)));
    }

    private ClientOptions nodes() {
        return ClickLedgerClient.to(getList(URLS).toArray(String[]::new));
    }
}
