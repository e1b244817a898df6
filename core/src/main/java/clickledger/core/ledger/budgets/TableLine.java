package clickledger.core.ledger.budgets;

import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigInteger;

/** A row of an export's table as the text that a seal's hash is over. docs/internals/budgets.md specifies the bytes, which never change. */
final class TableLine {
    private final StringBuilder text = new StringBuilder();
    private final Int2ObjectMap<String> dayNames = new Int2ObjectOpenHashMap<>();

    TableLine add(long value) {
        text.append(value).append(',');
        return this;
    }

    TableLine add(String value) {
        text.append(value).append(',');
        return this;
    }

    /** A {@code BigInteger} prints ten times slower than a {@code long}. */
    TableLine add(BigInteger value) {
        return value.bitLength() < Long.SIZE ? add(value.longValue()) : add(value.toString());
    }

    TableLine addLimit(long micros) {
        return add(micros == BudgetChange.NO_LIMIT ? -1 : micros);
    }

    TableLine addDay(int day) {
        return add(dayNames.computeIfAbsent(day, BillingCalendar::name));
    }

    /** Gives the line with its line feed, and starts the next. */
    String end() {
        text.setCharAt(text.length() - 1, '\n');
        String line = text.toString();
        text.setLength(0);
        return line;
    }
}
