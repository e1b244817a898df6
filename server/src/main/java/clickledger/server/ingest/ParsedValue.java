package clickledger.server.ingest;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The value at which a parser stands. */
record ParsedValue(JsonParser json) implements JsonValue {
    private static final int DIGITS_THAT_ALWAYS_FIT = 18;

    @Override
    public JsonToken token() {
        return json.currentToken();
    }

    @Override
    public String text() {
        return json.getString();
    }

    @Override
    public long whole() {
        boolean fits = length() <= DIGITS_THAT_ALWAYS_FIT || json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        return fits ? json.getLongValue() : OVERFLOW;
    }

    @Override
    public char[] characters() {
        return json.getStringCharacters();
    }

    @Override
    public int offset() {
        return json.getStringOffset();
    }

    @Override
    public int length() {
        return json.getStringLength();
    }

    @Override
    public boolean putPrintable(Text into) {
        char[] text = characters();
        int offset = offset();
        int length = length();
        byte[] bytes = into.fill(length);
        int outside = 0;
        for (int i = 0; outside >= 0 && i < length; i++) {
            char c = text[offset + i];
            outside = (c - ' ') | ('~' - c);
            bytes[i] = (byte) c;
        }
        return outside >= 0;
    }
}
