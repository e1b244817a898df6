package clickledger.client;

import clickledger.client.http.BaseUrl;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a client that has not been opened yet. Start with {@link ClickLedgerClient#to}. */
public final class ClientOptions {
    public static final int DEFAULT_BATCH_ITEMS = 500;

    /** A request costs a node as much as checking 400 packed clicks does. */
    private static final int DEFAULT_BATCH_CLICKS = 2000;

    public static final Duration DEFAULT_LINGER = Duration.ofMillis(5);

    /** Anything longer means "never", and would overflow as nanoseconds. */
    private static final Duration LONGEST_WAIT = Duration.ofDays(100 * 365);

    final List<BaseUrl> urls;

    @Nullable
    String token;

    @Nullable
    Path caFile;

    private int batchItems = DEFAULT_BATCH_ITEMS;
    private int batchClicks = DEFAULT_BATCH_CLICKS;
    Duration linger = DEFAULT_LINGER;
    int bufferBytes = 64 << 20;
    int minConnections = 0;
    int maxConnections = 256;
    int ioThreads = 1;
    Duration stallTimeout = Duration.ofMillis(300);
    Duration writeTimeout = Duration.ofMinutes(10);
    Duration readTimeout = Duration.ofMinutes(2);
    Duration outageTimeout = Duration.ofSeconds(15);

    @Nullable
    Consumer<String> onDelay;

    List<String> ignored = List.of();
    boolean strictOrder;
    boolean routing = true;
    boolean packing = true;
    boolean hedging = true;
    boolean waitsForClusterTime = true;

    ClientOptions(List<URI> urls) {
        require(!urls.isEmpty(), "give at least one node's URL");
        this.urls = urls.stream().map(BaseUrl::of).toList();
    }

    public ClientOptions token(String token) {
        require(token.matches("[!-~]+"), "a token is printable ASCII without spaces");
        this.token = token;
        return this;
    }

    /** Trusts the certificates in this PEM file, in place of the JVM's. */
    public ClientOptions caFile(Path caFile) {
        this.caFile = caFile;
        return this;
    }

    /** Submitted items are sent when there are this many, or when the first has waited for {@code linger}. A busy sender to many nodes waits up to four times as long. */
    public ClientOptions batching(int items, Duration linger) {
        require(items >= 1 && items <= Batch.MAX_ITEMS, "a batch holds 1 to " + Batch.MAX_ITEMS + " items");
        this.batchItems = items;
        this.batchClicks = items;
        this.linger = checked(linger);
        return this;
    }

    /** Later changes of the options don't affect it. */
    ToIntFunction<Batch.Kind> batchItems() {
        int clicks = batchClicks;
        int others = batchItems;
        return kind -> kind == Batch.Kind.CLICKS ? clicks : others;
    }

    /** Writes block while this many bytes are unconfirmed, counted as JSON. */
    public ClientOptions bufferBytes(int bytes) {
        require(bytes > 0, "the buffer must be positive");
        this.bufferBytes = bytes;
        return this;
    }

    /** Over all nodes. Requests open new connections until there are {@code min}, and then take turns on them. */
    public ClientOptions connections(int min, int max) {
        require(min >= 0 && max >= Math.max(1, min), "connections must be at least 1");
        this.minConnections = min;
        this.maxConnections = max;
        return this;
    }

    public ClientOptions ioThreads(int threads) {
        require(threads > 0, "threads must be at least 1");
        this.ioThreads = threads;
        return this;
    }

    /** A silent node has this long to answer a health check before its requests move to the others. */
    public ClientOptions stallTimeout(Duration timeout) {
        this.stallTimeout = checked(timeout);
        return this;
    }

    /** An item that is still unconfirmed after this long is handed back with {@link Outcome.Status#RETRY}. */
    public ClientOptions writeTimeout(Duration timeout) {
        this.writeTimeout = checked(timeout);
        return this;
    }

    /** How long any other request is waited for and repeated. */
    public ClientOptions readTimeout(Duration timeout) {
        this.readTimeout = checked(timeout);
        return this;
    }

    /** Such a request fails sooner, once most of the given nodes have taken no connection for this long. */
    public ClientOptions outageTimeout(Duration timeout) {
        this.outageTimeout = checked(timeout);
        return this;
    }

    /** While such a request outlasts the {@link #outageTimeout}, the listener is told why at that interval, on an I/O thread. */
    public ClientOptions onDelay(Consumer<String> listener) {
        this.onDelay = listener;
        return this;
    }

    /**
     * Once an item has been given up, no later one with its click id is sent. It is for a program that starts over from
     * its source, and doesn't submit such an item again.
     */
    public ClientOptions strictOrder() {
        this.strictOrder = true;
        return this;
    }

    /** Without it the client takes the given nodes in turn, as a plain HTTP sender does, and learns of no others. */
    public ClientOptions routing(boolean on) {
        this.routing = on;
        return this;
    }

    /** Without it clicks are sent as JSON, which takes five times the bytes. */
    public ClientOptions packing(boolean on) {
        this.packing = on;
        return this;
    }

    /** Without it a late batch of clicks is awaited, and not also sent by another way. Fewer new clicks then come back as duplicates. */
    public ClientOptions hedging(boolean on) {
        this.hedging = on;
        return this;
    }

    /**
     * Without it, items that only wait for a lagging cluster time are handed back at once, with {@link Outcome.Status#RETRY}. It
     * is for a program that has older ones to send meanwhile, which the time would otherwise pass.
     */
    public ClientOptions waitForClusterTime(boolean on) {
        this.waitsForClusterTime = on;
        return this;
    }

    /**
     * Declares that these unknown fields, in a {@link Batch} of verdicts or credits, change nothing. The cluster rejects an item with
     * any other but {@code note}. Nodes before 0.5.0 refuse such a request.
     */
    public ClientOptions ignore(String... fields) {
        this.ignored = List.of(fields);
        return this;
    }

    public ClickLedgerClient open() {
        return new ClickLedgerClient(this);
    }

    private static Duration checked(Duration wait) {
        require(!wait.isNegative(), "a time to wait can't be negative");
        return wait.compareTo(LONGEST_WAIT) > 0 ? LONGEST_WAIT : wait;
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
