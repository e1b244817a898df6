package clickledger.cli.files;

import clickledger.server.http.Values;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A user's pattern for times, in the letters of {@link DateTimeFormatter}. */
record TimePattern(String text) {
    /** Quoted text, a run of one letter, or a bracket of an optional section. */
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|([A-Za-z])\\1*|[\\[\\]]");

    private static final Map<String, String> FIELDS_BY_LETTERS = Map.of(
            "uy", "year",
            "ML", "month",
            "d", "day",
            "HkhK", "hour",
            "m", "minute",
            "s", "second",
            "Sn", "fraction of a second");

    /** A field, and the optional sections that it stands in, outermost first. */
    private record Use(String field, String letters, List<Integer> sections) {
        /** Two sections side by side may be alternatives. A section and what surrounds it are read together. */
        boolean isReadWith(Use other) {
            int shared = Math.min(sections.size(), other.sections.size());
            return sections.subList(0, shared).equals(other.sections.subList(0, shared));
        }
    }

    /** Java takes {@code HH:MM} for an hour and a second month, and then assumes minute 0. */
    TimePattern {
        List<Use> uses = new ArrayList<>();
        List<Integer> sections = new ArrayList<>();
        for (MatchResult token : TOKEN.matcher(text).results().toList()) {
            if (token.group().matches("n{1,8}")) {
                throw new IllegalArgumentException("--time-format " + Values.quote(text) + " has " + token.group()
                        + ", which reads .5 as 5 nanoseconds; write a fraction of a second with an S for each digit");
            }
            if (token.group().equals("[")) {
                sections.add(token.start());
            } else if (token.group().equals("]") && !sections.isEmpty()) {
                sections.removeLast();
            }
            FIELDS_BY_LETTERS.forEach((letters, field) -> {
                if (token.group(1) != null && letters.contains(token.group(1))) {
                    Use use = new Use(field, token.group(), List.copyOf(sections));
                    requireFirst(text, use, uses);
                    uses.add(use);
                }
            });
        }
    }

    DateTimeFormatter formatter() {
        return formatter(text);
    }

    /** Whether it reads a zone's name, such as {@code BST}. */
    boolean hasZoneName() {
        return !withZoneIds().equals(text);
    }

    /** Reads an id, such as {@code UTC} or {@code Europe/London}, where this reads a zone's name. */
    DateTimeFormatter zoneIdFormatter() {
        return formatter(withZoneIds());
    }

    private String withZoneIds() {
        return TOKEN.matcher(text).replaceAll(token -> token.group().matches("z+|v+") ? "VV" : "$0");
    }

    private static DateTimeFormatter formatter(String pattern) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.ENGLISH)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IllegalArgumentException("--time-format " + Values.quote(pattern) + ": " + e.getMessage(), e);
        }
    }

    private static void requireFirst(String pattern, Use use, List<Use> earlier) {
        for (Use other : earlier) {
            if (other.field.equals(use.field) && other.isReadWith(use)) {
                throw new IllegalArgumentException("--time-format " + Values.quote(pattern) + " names the " + use.field
                        + " twice, as " + other.letters + " and " + use.letters
                        + "; MM is the month, mm the minute, ss the second and SSS its fraction");
            }
        }
    }
}
