package clickledger.server.http;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;

/** Amounts in units of the currency, for people. Nothing is ever rounded here. */
public final class Money {
    private static final int MICRO_DIGITS = 6;

    /** Making a format costs ten times as much as using it, and it is not thread-safe. */
    private static final ThreadLocal<DecimalFormat> FORMAT =
            ThreadLocal.withInitial(() -> new DecimalFormat("#,##0", DecimalFormatSymbols.getInstance(Locale.ROOT)));

    private Money() {}

    public static BigDecimal ofMicros(BigInteger micros) {
        return new BigDecimal(micros, MICRO_DIGITS);
    }

    /** With thousands separators, and all of the amount's decimal places. */
    public static String format(BigDecimal amount) {
        DecimalFormat format = FORMAT.get();
        format.setMaximumFractionDigits(amount.scale());
        format.setMinimumFractionDigits(amount.scale());
        return format.format(amount);
    }
}
