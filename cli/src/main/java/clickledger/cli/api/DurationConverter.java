package clickledger.cli.api;

import clickledger.cluster.config.SettingText;
import java.time.DateTimeException;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a duration as settings spell it. */
public final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
        try {
            return SettingText.duration(text);
        } catch (IllegalArgumentException | DateTimeException _) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 90s, 10m or 1d");
        }
    }
}
