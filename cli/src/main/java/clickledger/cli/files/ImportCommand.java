package clickledger.cli.files;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import clickledger.client.Batch;
import clickledger.client.BatchResult;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code clickledger import}. */
@Command(
        name = "import",
        description = "Send the clicks of CSV, JSON or Parquet files. Sending a file twice counts it once.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ImportCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "With click_id, advertiser_id, ad_id, event_time, cost_micros and perhaps source and currency; - is standard input.")
    private List<Path> files;

    @Mixin
    private CurrencyOption currency;

    @Mixin
    private FileOptions options;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        new Upload<>(new Clicks(currency.code()), options, output).run(files, cluster);
        return 0;
    }

    static class Clicks implements Upload.Kind<Click> {
        private final @Nullable String statedCurrency;

        /** One for all files, since it knows the ids that were given up. */
        private @Nullable OrderedClicks ordered;

        Clicks(@Nullable String statedCurrency) {
            this.statedCurrency = statedCurrency;
        }

        @Override
        public List<String> requiredColumns() {
            return List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros");
        }

        @Override
        public @Nullable UnknownColumns unknownColumns() {
            return null;
        }

        @Override
        public List<String> optionalColumns() {
            return List.of("source", "currency");
        }

        @Override
        public void start(ClickLedgerClient client, Output output) throws IOException {
            // A cluster that is away may come back, but a certificate or a URL won't mend itself.
            Response answer;
            try {
                answer = client.request("GET", "/v1/whoami", null);
            } catch (ApiException unanswered) {
                if (Stream.iterate((Throwable) unanswered, Objects::nonNull, Throwable::getCause)
                        .anyMatch(SSLException.class::isInstance)) {
                    throw unanswered;
                }
                output.progress("%s; trying on", String.valueOf(unanswered.getMessage()));
                return;
            }
            ApiException refusal = ApiException.of(answer);
            if ("https_only".equals(refusal.code())) {
                throw refusal;
            }
        }

        @Override
        public Click item(InputRow row, Path file) {
            return new Click(
                    row.newId("click_id"),
                    row.wholeNumber("advertiser_id"),
                    row.wholeNumber("ad_id"),
                    row.time("event_time"),
                    row.wholeNumber("cost_micros"),
                    row.optionalText("source"),
                    currencyOf(row));
        }

        @Override
        public Supplier<Chunk.Packer<Click>> packers(ClickLedgerClient client) {
            if (ordered == null) {
                ordered = new OrderedClicks(batch -> send(client, batch), click -> submit(client, click));
            }
            return ordered::newPacker;
        }

        CompletableFuture<BatchResult> send(ClickLedgerClient client, Batch batch) {
            return client.send(batch);
        }

        private @Nullable String currencyOf(InputRow row) {
            String own = row.optionalText("currency");
            return own != null ? own : statedCurrency != null ? statedCurrency : row.strayCurrency();
        }

        @Override
        public @Nullable String currencyColumn(InputRow row) {
            List<String> columns =
                    statedCurrency != null || row.cells().containsKey("currency") ? List.of() : row.currencyColumns();
            return columns.isEmpty() ? null : columns.getFirst();
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, Click click) {
            return client.submit(click);
        }
    }
}
