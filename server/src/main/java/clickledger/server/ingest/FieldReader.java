package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.model.ClickIds;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import com.ethlo.time.MutableDateTimeBuffer;
import java.util.Locale;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Checks and converts the value at which a parser stands. A good value makes no object; a bad one a {@link Problem}. */
final class FieldReader {
    static final int MAX_UTF8_BYTES_PER_CHARACTER = 4;

    private static final long MAX_COST_MICROS = 1_000_000_000_000L;
    private static final int DIGITS_THAT_ALWAYS_FIT = 18;

    private final MutableDateTimeBuffer time = new MutableDateTimeBuffer();

    /** Copies a click id into {@code into}, and returns its length. */
    int clickId(String name, JsonParser json, byte[] into) {
        char[] text = charactersOf(name, json);
        int offset = json.getStringOffset();
        int length = json.getStringLength();
        if (length == 0 || length > ClickIds.MAX_LENGTH) {
            throw Problem.invalid(name + " has " + length + " characters; it must have 1 to " + ClickIds.MAX_LENGTH);
        }
        int outside = 0;
        for (int i = 0; i < length; i++) {
            char c = text[offset + i];
            outside |= (c - ' ') | ('~' - c);
            into[i] = (byte) c;
        }
        if (outside < 0) {
            throw unprintable(name, json.getString());
        }
        return length;
    }

    long id(String name, JsonParser json) {
        if (json.currentToken() == JsonToken.VALUE_STRING) {
            return Values.id(name, json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
        }
        requireWhole(name, json, "a positive whole number, or a string of its digits");
        long id = fitsLong(json) ? json.getLongValue() : 0;
        return id > 0 ? id : Values.id(name, json.getString());
    }

    long timeMs(String name, JsonParser json) {
        if (json.currentToken() == JsonToken.VALUE_STRING) {
            return Values.timeMs(
                    name, json.getStringCharacters(), json.getStringOffset(), json.getStringLength(), time);
        }
        requireWhole(name, json, "RFC 3339 with an offset, or whole epoch milliseconds (not seconds)");
        return fitsLong(json) ? Values.epochMs(name, json.getLongValue()) : Values.timeMs(name, json.getString());
    }

    long costMicros(String name, JsonParser json) {
        requireWhole(name, json, "a whole number of micros");
        long cost = fitsLong(json) ? json.getLongValue() : -1;
        if (cost < 0 || cost > MAX_COST_MICROS) {
            throw Problem.invalid(name + " " + Values.quote(json.getString())
                    + " is out of range; it must be from 0 to " + MAX_COST_MICROS);
        }
        return cost;
    }

    /** The code may be in either case. An empty one names no currency. */
    void requireCurrency(String name, JsonParser json, String code) {
        char[] text = charactersOf(name, json);
        int offset = json.getStringOffset();
        int length = json.getStringLength();
        boolean same = length == code.length();
        for (int i = 0; same && i < length; i++) {
            same = Character.toUpperCase(text[offset + i]) == code.charAt(i);
        }
        if (!same && length > 0) {
            throw Problem.invalid(name + " is " + Values.quote(json.getString()) + ", but this cluster bills in " + code
                    + " and converts nothing");
        }
    }

    /** Copies text of up to {@code maxCharacters} into {@code into} as UTF-8, and returns the number of bytes. */
    int utf8(String name, JsonParser json, int maxCharacters, byte[] into) {
        char[] text = charactersOf(name, json);
        int offset = json.getStringOffset();
        int length = json.getStringLength();
        int ascii = 0;
        for (int end = Math.min(length, maxCharacters); ascii < end && text[offset + ascii] < 0x80; ascii++) {
            into[ascii] = (byte) text[offset + ascii];
        }
        if (ascii == length) {
            return length;
        }
        byte[] encoded = text(name, json, maxCharacters).getBytes(UTF_8);
        System.arraycopy(encoded, 0, into, 0, encoded.length);
        return encoded.length;
    }

    /** Text of up to {@code maxCharacters} Unicode code points. */
    String text(String name, JsonParser json, int maxCharacters) {
        requireString(name, json);
        return Values.text(name, json.getString(), maxCharacters);
    }

    static String kindOf(JsonParser json) {
        return switch (json.currentToken()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "a string";
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> "a number";
            default -> json.getString();
        };
    }

    private static Problem unprintable(String name, String text) {
        int at = (int) text.chars().takeWhile(c -> c >= ' ' && c <= '~').count();
        return Problem.invalid(String.format(
                Locale.ROOT,
                "%s has U+%04X at position %d; only printable ASCII is allowed",
                name,
                (int) text.charAt(at),
                at));
    }

    private static char[] charactersOf(String name, JsonParser json) {
        requireString(name, json);
        return json.getStringCharacters();
    }

    private static void requireString(String name, JsonParser json) {
        if (json.currentToken() != JsonToken.VALUE_STRING) {
            throw Problem.invalid(name + " must be a string, not " + kindOf(json));
        }
    }

    /** Even 1.0 is refused: it has been through floating point, or is in the wrong unit. */
    private static void requireWhole(String name, JsonParser json, String expected) {
        if (json.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
            throw Problem.invalid(name + " " + Values.quote(json.getString())
                    + " has a fraction or an exponent; it must be " + expected);
        }
        if (json.currentToken() != JsonToken.VALUE_NUMBER_INT) {
            throw Problem.invalid(name + " must be " + expected + ", not " + kindOf(json));
        }
    }

    private static boolean fitsLong(JsonParser json) {
        return json.getStringLength() <= DIGITS_THAT_ALWAYS_FIT
                || json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    }
}
