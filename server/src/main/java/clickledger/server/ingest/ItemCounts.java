package clickledger.server.ingest;

import clickledger.server.http.Values;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntSupplier;

/** The metrics of one kind of item at this node's gateway. */
final class ItemCounts {
    private final CounterDataPoint accepted;
    private final CounterDataPoint duplicate;
    private final CounterDataPoint pending;
    private final Map<WriteAnswer.Code, CounterDataPoint> byCode = new EnumMap<>(WriteAnswer.Code.class);

    ItemCounts(PrometheusRegistry registry, String items, IntSupplier unanswered) {
        Counter answered = Counter.builder()
                .name("clickledger_gateway_" + items + "_total")
                .help("The " + items + " that this node answered, by their status or, if they have one, their code.")
                .labelNames("result")
                .withoutExemplars()
                .register(registry);
        accepted = answered.labelValues("accepted");
        duplicate = answered.labelValues("duplicate");
        pending = answered.labelValues("pending");
        for (WriteAnswer.Code code : WriteAnswer.Code.values()) {
            byCode.put(code, answered.labelValues(Values.nameOf(code)));
        }
        GaugeWithCallback.builder()
                .name("clickledger_gateway_unanswered_" + items)
                .help("The " + items + " that wait at this node for their click shard's answer.")
                .callback(gauge -> gauge.call(unanswered.getAsInt()))
                .register(registry);
    }

    void add(WriteAnswer answer) {
        accepted.inc(answer.accepted());
        for (WriteAnswer.ItemResult result : answer.results()) {
            CounterDataPoint stored = result.status() == WriteAnswer.Status.PENDING ? pending : duplicate;
            byCode.getOrDefault(result.code(), stored).inc();
        }
    }
}
