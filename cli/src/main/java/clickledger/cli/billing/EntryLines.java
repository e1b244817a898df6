package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ColumnPage;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes a page of entries as NDJSON, each as the API does. Through objects and Jackson, that took most of the feed's time. */
final class EntryLines {
    private static final int USUAL_LINE_BYTES = 400;

    private final ColumnPage page;
    private final StringBuilder lines;
    private final Map<Long, String> times = new HashMap<>();
    private final Map<Long, String> days = new HashMap<>();

    private EntryLines(ColumnPage page) {
        this.page = page;
        lines = new StringBuilder(page.rows() * USUAL_LINE_BYTES);
    }

    static byte[] of(ColumnPage page) {
        EntryLines writer = new EntryLines(page);
        for (int row = 0; row < page.rows(); row++) {
            writer.addLine();
        }
        return writer.lines.toString().getBytes(UTF_8);
    }

    private void addLine() {
        text("{\"entry_id\":\"", 0);
        lines.append("\",\"advertiser_id\":\"").append(page.number(1));
        lines.append("\",\"ad_id\":\"").append(page.number(2));
        lines.append("\",\"window_start\":\"").append(time(3));
        lines.append("\",\"revision\":").append(page.number(4));
        text(",\"reason\":\"", 5);
        lines.append("\",\"clicks_delta\":").append(page.number(6));
        lines.append(",\"voided_delta\":").append(page.number(7));
        money(",\"cost_delta_micros\":", 8);
        lines.append(",\"clicks\":").append(page.number(9));
        lines.append(",\"voided\":").append(page.number(10));
        money(",\"cost_micros\":", 11);
        lines.append(",\"billing_period\":\"").append(day(12));
        lines.append("\",\"watermark\":\"").append(time(13));
        lines.append("\",\"recorded_at\":\"").append(time(14)).append("\"}\n");
    }

    private void text(String before, int column) {
        JsonStringEncoder.getInstance().quoteAsString(page.text(column), lines.append(before));
    }

    private void money(String before, int column) {
        BigInteger micros = page.money(column);
        if (micros.bitLength() < Long.SIZE) {
            lines.append(before).append(micros.longValue());
        } else {
            lines.append(before).append(micros);
        }
    }

    private String time(int column) {
        return times.computeIfAbsent(
                page.number(column), ms -> Instant.ofEpochMilli(ms).toString());
    }

    private String day(int column) {
        return days.computeIfAbsent(
                page.number(column), day -> LocalDate.ofEpochDay(day).toString());
    }
}
