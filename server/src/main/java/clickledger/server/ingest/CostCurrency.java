package clickledger.server.ingest;

import java.util.Currency;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for a click's other fields, in the API and in files. If the click has no {@code currency}, each field that
 * {@link #mayBeIn may hold one} must be blank or {@link #codeOf name} the cluster's.
 */
public final class CostCurrency {
    /** Java gives each to one currency, but many use them. */
    private static final Set<String> SHARED_SYMBOLS = Set.of("$", "£", "¥");

    /** By spelling, in lower case. It is empty for one that several currencies have. */
    private static final Map<String, String> CODES = new HashMap<>();

    static {
        for (Currency currency : Currency.getAvailableCurrencies()) {
            String code = currency.getCurrencyCode();
            put(code, code);
            // The others are no money, and Gold is also what games call theirs.
            if (currency.getDefaultFractionDigits() >= 0) {
                String name = currency.getDisplayName(Locale.ENGLISH);
                put(name, code);
                put(name.equals(code) ? code : name + "s", code);
            }
            String symbol = currency.getSymbol(Locale.ENGLISH);
            if (!SHARED_SYMBOLS.contains(symbol)
                    && symbol.chars().anyMatch(c -> Character.getType(c) == Character.CURRENCY_SYMBOL)) {
                put(symbol, code);
            }
        }
    }

    private CostCurrency() {}

    private static void put(String spelling, String code) {
        CODES.merge(spelling.toLowerCase(Locale.ROOT), code, (known, other) -> known.equals(other) ? known : "");
    }

    public static boolean mayBeIn(String fieldName) {
        String name = fieldName.toLowerCase(Locale.ROOT);
        return name.contains("currency") || name.contains("ccy") || name.equals("cur");
    }

    /** Null unless the text means exactly one currency: as its code, its whole English name, or a symbol of its own. */
    public static @Nullable String codeOf(String text) {
        String code = CODES.getOrDefault(text.strip().toLowerCase(Locale.ROOT), "");
        return code.isEmpty() ? null : code;
    }
}
