package clickledger.faults;

import clickledger.cluster.net.Certificates;
import clickledger.faults.checks.BrokenRules;
import clickledger.faults.clients.Endpoint;
import clickledger.faults.clients.Recorder;
import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.clients.WallTime;
import clickledger.faults.history.Aftermath;
import clickledger.faults.history.ModelCalendar;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The recording clients and the checks as a program, for a fresh cluster on other machines whose faults someone else
 * brings about. {@code clickledger load} may run beside it. See {@code docs/internals/fault-tests.md}.
 */
public final class RemoteCheck {
    private RemoteCheck() {}

    /** Takes the admin folder that {@code init} wrote, a seed, the seconds to record for, and a folder for results. */
    public static void main(String[] arguments) throws Exception {
        List<Endpoint> endpoints = endpoints(Path.of(arguments[0]));
        Path out = Files.createDirectories(Path.of(arguments[3]));
        Endpoint first = endpoints.getFirst();
        JsonNode settings =
                RecoveryWait.answer("a status", () -> first.get("/v1/status")).required("billing");
        ModelCalendar billing = new ModelCalendar(
                ZoneId.of(settings.get("zone").asString()),
                settings.get("grace_ms").asLong());
        WallTime time = new WallTime(shiftMs -> awaitSeal(first, billing, System.currentTimeMillis() + shiftMs));
        BrokenRules findings;
        try (Recorder clients = new Recorder(Long.parseLong(arguments[1]), billing, time)) {
            endpoints.forEach(clients::attach);
            try {
                RecoveryWait.hold(1000 * Long.parseLong(arguments[2]));
                clients.history().timeline().forEach(System.out::println);
                Aftermath aftermath = clients.settle(out.resolve("archive"));
                System.out.println(clients.history().summary());
                aftermath.extents().forEach(System.out::println);
                aftermath.statements().forEach(day -> System.out.println(day.period() + " " + day.invoiced()));
                findings = BrokenRules.of(clients.history(), aftermath);
                System.out.println("seed " + arguments[1] + ": " + findings);
            } finally {
                clients.history().save(out.resolve("history.txt.gz"));
            }
        }
        System.exit(findings.broken().isEmpty() ? 0 : 1);
    }

    /** Waits with no limit, since the cut may be hours away. */
    private static void awaitSeal(Endpoint endpoint, ModelCalendar billing, long cutMs) {
        String path = "/v1/periods/"
                + billing.period(cutMs - billing.graceMs() - Duration.ofHours(1).toMillis());
        System.out.println("waiting for the seal after " + Instant.ofEpochMilli(cutMs)
                + "; set the nodes' clocks past that, and confirm it");
        while (true) {
            try {
                if (endpoint.get(path).required("state").asString().equals("sealed")) {
                    System.out.println("sealed at " + Instant.now());
                    return;
                }
            } catch (IOException _) {
                // The period has not begun, or the node is away.
            }
            RecoveryWait.hold(1000);
        }
    }

    private static List<Endpoint> endpoints(Path admin) throws IOException {
        HttpClient http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(Certificates.trusting(admin.resolve(Certificates.AUTHORITY_FILE)))
                .build();
        String token = Files.readString(admin.resolve("admin.token")).strip();
        List<Endpoint> endpoints = new ArrayList<>();
        for (String url : Files.readAllLines(admin.resolve("urls"))) {
            endpoints.add(new Endpoint(endpoints.size() + 1, url, token, http));
        }
        return endpoints;
    }
}
