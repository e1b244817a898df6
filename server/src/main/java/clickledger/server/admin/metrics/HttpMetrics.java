package clickledger.server.admin.metrics;

import clickledger.server.http.HttpServer;
import clickledger.server.http.Route;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import org.jspecify.annotations.Nullable;

/** The HTTP server's metrics. Labels come from the route table, never from a request, so their number is bounded. */
public final class HttpMetrics implements HttpServer.Observer {
    private final PrometheusRegistry registry;
    private final Histogram durations;

    /** Most answers are like the one before. */
    private volatile @Nullable Series last;

    private record Series(@Nullable Route route, int status, DistributionDataPoint durations) {}

    public HttpMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        durations = Histogram.builder()
                .name("clickledger_http_request_duration_seconds")
                .help("The time from a request's head to the start of its answer.")
                .labelNames("method", "route", "code")
                .classicOnly()
                .classicUpperBounds(0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5)
                .withoutExemplars()
                .register(registry);
    }

    public void watch(HttpServer server) {
        GaugeWithCallback.builder()
                .name("clickledger_http_connections")
                .help("Open client connections.")
                .callback(gauge -> gauge.call(server.connections()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("clickledger_http_held_bytes")
                .help("The memory that requests and their answers hold.")
                .callback(gauge -> gauge.call((double) server.heldBytes()))
                .register(registry);
    }

    @Override
    @SuppressWarnings(
            "ReferenceEquality") // Each route is one object, and comparing its fields costs more than the labels do.
    public void answered(@Nullable Route route, int status, long elapsedNs) {
        Series series = last;
        if (series == null || series.route() != route || series.status() != status) {
            series = new Series(
                    route,
                    status,
                    durations.labelValues(
                            route == null ? "" : route.method().name(),
                            route == null ? "none" : route.path(),
                            Integer.toString(status)));
            last = series;
        }
        series.durations().observe(Unit.nanosToSeconds(elapsedNs));
    }
}
