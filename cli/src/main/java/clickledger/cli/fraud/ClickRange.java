package clickledger.cli.fraud;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that pick clicks by event time and source. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
class ClickRange {
    @Option(names = "--from", required = true, paramLabel = "TIME", description = "Event times from this one on.")
    String from;

    @Option(names = "--to", required = true, paramLabel = "TIME", description = "Event times before this one.")
    String to;

    @Option(names = "--source", paramLabel = "NAME", description = "Only this source's clicks.")
    @Nullable
    String source;
}
