package clickledger.server.audit;

import clickledger.core.model.BillingCalendar;
import clickledger.core.sealing.Seal;
import clickledger.recount.SourceTable.Row;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes {@code sources.csv} to a working file, so that a slow reader holds no memory. */
final class SourcesCsv {
    private static final List<String> COLUMNS = List.of(
            "period",
            "source",
            "service_period",
            "currency",
            "gross_clicks",
            "gross_micros",
            "voided_clicks",
            "voided_micros",
            "clicks",
            "cost_micros",
            "type");
    private static final int PAGE_ROWS = 5000;
    private static final int PIECE_BYTES = 1 << 18;

    private final Seal seal;
    private final Path file;
    private final LongConsumer beforeWriting;
    private final List<List<? extends @Nullable Object>> page = new ArrayList<>(List.of(COLUMNS));
    private long clicks;
    private BigInteger costMicros = BigInteger.ZERO;

    /** @param beforeWriting hears of each write's bytes, and may throw */
    SourcesCsv(Seal seal, Path file, LongConsumer beforeWriting) {
        this.beforeWriting = beforeWriting;
        this.seal = seal;
        this.file = file;
    }

    void add(Row row, boolean isPartial) {
        long netClicks = row.grossClicks() - row.voidedClicks();
        BigInteger netMicros = row.grossMicros().subtract(row.voidedMicros());
        clicks += netClicks;
        costMicros = costMicros.add(netMicros);
        page.add(Arrays.<@Nullable Object>asList(
                BillingCalendar.name(seal.period()),
                row.source(),
                row.servicePeriod(),
                seal.currency(),
                row.grossClicks(),
                row.grossMicros(),
                row.voidedClicks(),
                row.voidedMicros(),
                netClicks,
                netMicros,
                row.source() == null ? "rest" : isPartial ? "partial" : "source"));
        if (page.size() == PAGE_ROWS) {
            flush();
        }
    }

    /** Fails unless the rows add up to the seal. The download has the file open, so that may be deleted. */
    Download finish() {
        if (clicks != seal.clicks() || !costMicros.equals(seal.costMicros())) {
            throw new IllegalStateException(
                    "the sources add up to " + costMicros + " micros, which is not what was sealed");
        }
        flush();
        try {
            InputStream text = Files.newInputStream(file);
            return new Download()
                    .add(
                            _ -> CompletableFuture.supplyAsync(() -> read(text), Thread::startVirtualThread),
                            piece -> piece.length < PIECE_BYTES ? null : "more",
                            piece -> piece);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] read(InputStream text) {
        try {
            byte[] piece = text.readNBytes(PIECE_BYTES);
            if (piece.length < PIECE_BYTES) {
                text.close();
            }
            return piece;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void flush() {
        byte[] rows = Csv.rows(page);
        beforeWriting.accept(rows.length);
        try {
            Files.write(file, rows, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + file, e);
        }
        page.clear();
    }
}
