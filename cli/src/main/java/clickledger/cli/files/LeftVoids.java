package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.core.replica.Refusal;
import clickledger.server.http.Csv;
import clickledger.server.http.CsvGuard;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Asks the cluster, after a retraction's last row, which voids still stand or wait on its click ids. That decides the exit code. */
final class LeftVoids implements Closeable {
    /** A row of the file that it prints, which {@code --retract} reads. {@code eventTime} is the click's. */
    record Left(
            String clickId,
            String verdictId,
            String state,
            @Nullable Instant eventTime,
            String author) {
        static final List<String> COLUMNS = List.of("click_id", "verdict_id", "state", "event_time", "author");

        private List<String> row() {
            return List.of(
                    CsvGuard.guarded("click_id", clickId),
                    CsvGuard.guarded("verdict_id", verdictId),
                    state,
                    Objects.toString(eventTime, ""),
                    CsvGuard.guarded("author", author));
        }
    }

    record Report(@JsonUnwrapped Upload.Summary summary, List<Left> leftVoids, long unlistedVoids) {}

    private static final int ROWS_AT_ONCE = 10_000;

    private final boolean accepted;
    private final VoidListings listings;

    /** The click ids to check, one a line. A file may have millions. */
    private final FileChannel spool;

    private final Writer clickIds;
    private final Set<String> idsWithVoids = new HashSet<>();
    private final List<Left> left = new ArrayList<>();
    private long checked;
    private long ofRules;
    private long unlisted;

    /** @param accepted whether senders' voids may be left */
    LeftVoids(boolean accepted, VoidListings listings) throws IOException {
        this.listings = listings;
        this.accepted = accepted;
        spool = FileChannel.open(Files.createTempFile("clickledger-retracted", null), READ, WRITE, DELETE_ON_CLOSE);
        clickIds = Channels.newWriter(spool, UTF_8);
    }

    /** The cluster must have taken the id, so that it has no line break. */
    synchronized void checkLater(String clickId) {
        try {
            clickIds.write(clickId + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Prints the summary and the voids that are left, and fails unless the user has accepted them. */
    void report(ClickLedgerClient client, Upload.Summary summary, Output output) throws IOException {
        try {
            listAgain(client, output);
        } catch (CompletionException failure) {
            summary.print(output);
            throw new IOException(
                    "can't tell whether a void is left, so send it again: "
                            + Refusal.unwrap(failure).getMessage(),
                    failure);
        }
        boolean fails = !accepted && !left.isEmpty();
        output.report(new Report(summary, left, unlisted), _ -> {
            if (fails) {
                // Standard output is then the file, and nothing else.
                output.progress("%s", summary.text());
                output.text(csv(List.of(Left.COLUMNS))
                        + csv(left.stream().map(Left::row).toList()));
            } else {
                summary.print(output);
            }
        });
        if (ofRules > 0) {
            output.progress("%,d voids of rules still stand on these click ids; see clickledger rules list", ofRules);
        }
        if (accepted && !left.isEmpty()) {
            output.progress("%,d other voids on these click ids were left as they are", left.size());
        }
        if (fails) {
            throw new IOException(
                    left.size() + " voids still stand or wait on these click ids. Standard output lists"
                            + " them, as a file for --retract. Add --all to withdraw them too, or --leave-others to accept them");
        }
        if (unlisted > 0) {
            throw new IOException(
                    unlisted + " voids that the cluster can't list still stand or wait on these click ids");
        }
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    private void listAgain(ClickLedgerClient client, Output output) throws IOException {
        clickIds.flush();
        new BufferedReader(Channels.newReader(spool.position(0), UTF_8))
                .lines()
                .map(id -> listings.read(client, id))
                .gather(Gatherers.windowFixed(ROWS_AT_ONCE))
                .forEach(reads -> reads.forEach(read -> add(read.join(), output)));
    }

    private void add(ListedVoids listed, Output output) {
        if (++checked % ROWS_AT_ONCE == 0) {
            output.progress("checked %,d rows for voids that are left", checked);
        }
        long more = listed.unlisted();
        List<ListedVoids.Listed> live = listed.voids().stream()
                .filter(ListedVoids.Listed::standsOrWaits)
                .toList();
        if ((live.isEmpty() && more <= 0) || !idsWithVoids.add(listed.clickId())) {
            return;
        }
        for (ListedVoids.Listed given : live) {
            if (given.isOfARule()) {
                ofRules++;
            } else {
                left.add(new Left(
                        listed.clickId(),
                        given.verdictId(),
                        Objects.requireNonNull(given.state()),
                        given.clickEventTime(),
                        given.author()));
            }
        }
        if (more > 0) {
            unlisted += more;
            output.progress(
                    "%s stays void by %,d voids that aren't listed: they are over 60 days old, and final, or came after"
                            + " the id's first 200 verdicts, and are retracted only by their verdict_id",
                    listed.clickId(), more);
        }
    }

    private static String csv(List<List<String>> rows) {
        return new String(Csv.guardedRows(rows), UTF_8);
    }
}
