package clickledger.cli.files;

import clickledger.server.ingest.CostCurrency;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --currency}, for files of clicks. */
final class CurrencyOption {
    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description =
                    "The currency of the costs, such as USD, for rows that have no currency. Columns such as user_currency are then ignored.")
    private @Nullable String given;

    @Nullable
    String code() {
        String code = given == null ? null : CostCurrency.codeOf(given);
        if (given != null && code == null) {
            throw new IllegalArgumentException("--currency must be a code such as USD, not " + given);
        }
        return code;
    }
}
