package clickledger.cli.node;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of every command that creates a cluster. */
public final class CreationOptions {
    @Option(
            names = "--manual-clock",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Start cluster time at TIME, and move it only by POST /v1/clock.")
    public @Nullable Instant manualClock;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; see docs/settings.md.")
    public Map<String, String> settings = new LinkedHashMap<>();

    /** Reads a time as the API does: RFC 3339 with an offset, or epoch milliseconds. */
    public static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.matches("\\d{12,14}")
                        ? Instant.ofEpochMilli(Long.parseLong(text))
                        : OffsetDateTime.parse(text).toInstant();
            } catch (DateTimeParseException _) {
                throw new TypeConversionException(
                        "'" + text + "' is neither a time like 2027-01-05T12:00:00Z nor epoch milliseconds");
            }
        }
    }
}
