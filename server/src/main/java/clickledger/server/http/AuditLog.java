package clickledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.LinkedHashMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Logs the calls of audited routes, and every refused token. A line holds the route's own path and only such values as
 * a handler has checked, since a client's text could be anything, a secret too.
 */
final class AuditLog {
    private static final long REPEAT_AFTER_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_REMEMBERED_LINES = 10_000;

    private final Consumer<String> out;
    private final LongSupplier nanoTime;
    private final LinkedHashMap<String, Repeats> recent = new LinkedHashMap<>();

    private record Repeats(long loggedNs, long unlogged) {}

    AuditLog() {
        this(LoggerFactory.getLogger("clickledger.audit")::info, System::nanoTime);
    }

    AuditLog(Consumer<String> out, LongSupplier nanoTime) {
        this.out = out;
        this.nanoTime = nanoTime;
    }

    void record(Exchange exchange, int status) {
        Route route = exchange.route;
        boolean refused = status == 401 || status == 403;
        if (route == null || !(refused || (route.audited() && exchange.caller != null))) {
            return;
        }
        boolean read = route.method().equals(HttpMethod.GET);
        String note = read && status == 200 ? variables(exchange) : exchange.auditNote;
        String line = route.method() + " " + route.path() + " by "
                + (exchange.caller == null ? exchange.stranger : exchange.caller.name()) + " answered " + status
                + (note.isEmpty() ? "" : ": " + note);
        if (read || refused) {
            logUnlessRepeated(line);
        } else {
            out.accept(line);
        }
    }

    /** Otherwise anyone could fill the disk, and a download would log each of its pages. */
    private synchronized void logUnlessRepeated(String line) {
        long nowNs = nanoTime.getAsLong();
        Repeats known = recent.get(line);
        if (known != null && nowNs - known.loggedNs() < REPEAT_AFTER_NS) {
            recent.put(line, new Repeats(known.loggedNs(), known.unlogged() + 1));
            return;
        }
        recent.putLast(line, new Repeats(nowNs, 0));
        if (recent.size() > MAX_REMEMBERED_LINES) {
            recent.pollFirstEntry();
        }
        out.accept(
                known == null || known.unlogged() == 0
                        ? line
                        : line + " (and " + known.unlogged() + " more since the last such line)");
    }

    private static String variables(Exchange exchange) {
        return new TreeMap<>(exchange.variables)
                .entrySet().stream()
                        .map(variable -> variable.getKey() + " " + variable.getValue())
                        .collect(Collectors.joining(", "));
    }
}
