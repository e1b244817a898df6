package clickledger.server.console;

import clickledger.server.http.Call;
import clickledger.server.http.Problem;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The web console's files. They need no token, since they hold no data: the pages call the public API for that. */
public final class ConsoleRoutes {
    /** Trusted types with no policy make the browser refuse every way of turning a string into markup or code. */
    private static final String CONTENT_SECURITY_POLICY = String.join(
            "; ",
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            "connect-src 'self'",
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'",
            "trusted-types 'none'");

    private static final Pattern ASSET = Pattern.compile("[a-z]+/[a-z-]+\\.(js|css|svg)");
    private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final Map<String, String> VENDORED =
            Map.of("vendor/uplot.js", UPLOT + "uPlot.esm.js", "vendor/uplot.css", UPLOT + "uPlot.min.css");
    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");

    /** Holds only files that exist, so a client can't make it grow. */
    private final Map<String, Reply> replies = new ConcurrentHashMap<>();

    public List<Route> routes() {
        return List.of(
                Route.get("/", "The web console").open().to("text/html", _ -> serve("index.html")),
                Route.get("/console/{folder}/{file}", "A script, style sheet or image of the web console")
                        .open()
                        .to("*/*", this::asset));
    }

    private CompletableFuture<Reply> asset(Call call) {
        String name = call.text("folder") + "/" + call.text("file");
        if (!ASSET.matcher(name).matches()) {
            throw noSuchFile();
        }
        return serve(name);
    }

    private CompletableFuture<Reply> serve(String name) {
        return CompletableFuture.completedFuture(replies.computeIfAbsent(name, ConsoleRoutes::read));
    }

    /** Once for each file, and as brief as loading a class, so it may happen on a network thread. */
    private static Reply read(String name) {
        try (InputStream in =
                ConsoleRoutes.class.getResourceAsStream(VENDORED.getOrDefault(name, "/console/" + name))) {
            if (in == null) {
                throw noSuchFile();
            }
            String mediaType = MEDIA_TYPES.getOrDefault(name.substring(name.lastIndexOf('.') + 1), "text/plain");
            return Reply.of(200, mediaType, in.readAllBytes())
                    .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
                    .withHeader("referrer-policy", "no-referrer")
                    .withHeader("cross-origin-opener-policy", "same-origin");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Problem noSuchFile() {
        return Problem.notFound("the console has no such file");
    }
}
