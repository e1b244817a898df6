package clickledger.cluster.config;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Currency;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the values of settings. Wrong text is an {@link IllegalArgumentException} or a parse exception. */
public final class SettingText {
    private static final Pattern DURATION = Pattern.compile("(\\d+d)?((?:\\d+[hms])*)");
    private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[\\w:.%]+]):(\\d{1,5})");
    private static final Pattern SIZE = Pattern.compile("(\\d+)([kmgt])(?:i?b)?", Pattern.CASE_INSENSITIVE);

    private SettingText() {}

    /** Such as {@code 62d} or {@code 6h15m}. */
    public static Duration duration(String text) {
        Matcher parts = matched(DURATION, text.equals("0") ? "0s" : text);
        String days = parts.group(1) == null ? "" : parts.group(1);
        return Duration.parse("P" + days + (parts.group(2).isEmpty() ? "" : "T" + parts.group(2)));
    }

    /** Such as {@code 512m}; a kilobyte is 1,024 bytes. */
    public static long bytes(String text) {
        Matcher parts = matched(SIZE, text);
        int shift = 10 * (1 + "kmgt".indexOf(parts.group(2).toLowerCase(Locale.ROOT)));
        return Math.multiplyExact(Long.parseLong(parts.group(1)), 1L << shift);
    }

    /** {@code host:port}, unresolved. */
    public static InetSocketAddress address(String text) {
        Matcher parts = matched(ADDRESS, text);
        return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    /** A day's border must not fall inside a window. No named zone has had such an offset since 1972. */
    static ZoneId zone(String text) {
        ZoneId zone = ZoneId.of(text);
        within(zone.getRules().getOffset(Instant.now()).getTotalSeconds() % 60, 0, 0);
        return zone;
    }

    static Currency currency(String text) {
        Currency currency = Currency.getInstance(text);
        within(currency.getDefaultFractionDigits(), 0, 6);
        return currency;
    }

    static <E extends Enum<E>> E choice(String text, Class<E> type) {
        return Enum.valueOf(type, text.toUpperCase(Locale.ROOT));
    }

    static <E extends Enum<E>> String choices(Class<E> type) {
        return Arrays.stream(type.getEnumConstants())
                .map(value -> value.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
    }

    static <T extends Comparable<T>> T within(T value, T min, T max) {
        if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
            throw new IllegalArgumentException(value + " is out of range");
        }
        return value;
    }

    private static Matcher matched(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("cannot read '" + text + "'");
        }
        return matcher;
    }
}
