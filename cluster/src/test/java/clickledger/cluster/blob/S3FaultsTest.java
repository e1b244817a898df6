package clickledger.cluster.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import clickledger.cluster.config.BucketUrl;
import clickledger.core.io.FileStore;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.exception.SdkException;

/** The real client, against a server that gives scripted answers. */
class S3FaultsTest {
    private static final int PART_BYTES = 8 << 20;

    private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
    private final List<HttpExchange> calls = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private Path keys;
    private S3BlobStore store;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
            try (call) {
                call.getRequestBody().readAllBytes();
                calls.add(call);
                script.remove().handle(call);
            }
        });
        server.start();
        keys = folder.resolve("keys");
        useKey("first");
        store = new S3BlobStore(
                BucketUrl.parse("s3://bills/main?endpoint=http://127.0.0.1:"
                        + server.getAddress().getPort() + "&credentials=" + keys),
                Duration.ofMinutes(1));
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    @Test
    void aDownloadThatIsCutGoesOnWhereItStopped() throws IOException {
        script.add(call -> {
            call.sendResponseHeaders(200, 10);
            call.getResponseBody().write("0123".getBytes(UTF_8));
            call.getResponseBody().flush();
        });
        script.add(answer(206, "456789"));
        ByteArrayOutputStream content = new ByteArrayOutputStream();

        store.read("a/b", 10, content);

        assertThat(content.toString(UTF_8)).isEqualTo("0123456789");
        assertThat(headers("Range")).containsExactly(null, "bytes=4-");
    }

    @Test
    void itWaitsOutThrottlingAndExpiredKeysButNoRefusal() throws IOException {
        script.add(answer(200, "one"));
        script.addAll(Collections.nCopies(3, error(503, "SlowDown")));
        script.addAll(
                List.of(error(400, "ExpiredToken"), answer(400, ""), answer(200, "two"), error(403, "AccessDenied")));

        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("one");
        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("two");
        assertThatIOException()
                .isThrownBy(() -> store.get("a"))
                .isInstanceOf(BlobStore.ForbiddenException.class)
                .withMessageContaining("403");
    }

    @Test
    void aBucketThatHasNeverAnsweredIsNotWaitedFor() {
        script.addAll(Collections.nCopies(9, error(500, "InternalError")));

        assertThatIOException().isThrownBy(() -> store.get("a"));
        assertThat(calls).hasSize(3);
    }

    @Test
    void throttlingIsAnAnswer() throws IOException {
        script.addAll(Collections.nCopies(5, error(503, "SlowDown")));
        script.add(answer(200, "one"));

        assertThat(store.get("a")).isPresent();
    }

    @Test
    void aNotFoundThatIsCutOffIsAskedAgainUnlessItIsTheFirstAnswer() throws IOException {
        script.addAll(List.of(answer(404, ""), answer(200, "one"), answer(404, ""), error(404, "NoSuchKey")));
        script.add(error(404, "NoSuchBucket"));

        assertThatIOException().isThrownBy(() -> store.get("a"));
        assertThat(store.get("a")).isPresent();
        assertThat(store.get("a")).isEmpty();
        assertThatIOException().isThrownBy(() -> store.get("a"));
        assertThat(calls).hasSize(5);
    }

    @Test
    void anObjectIsAbsentOnlyIfAGetSaysSo() throws IOException {
        script.add(size(7));
        script.addAll(Collections.nCopies(4, page(404)));
        script.add(size(7));
        script.addAll(List.of(page(404), answer(206, "x"), size(7)));
        script.addAll(List.of(answer(404, ""), error(404, "NoSuchKey")));

        assertThat(store.sizeBytes("a")).isEqualTo(7);
        assertThat(store.sizeBytes("a")).as("through an outage").isEqualTo(7);
        assertThat(store.sizeBytes("a")).as("at the end of one").isEqualTo(7);
        assertThat(store.sizeBytes("a")).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 302, 404, 405, 408, 421, 425, 499})
    void aProxysOwnPageIsWaitedOut(int status) throws IOException {
        script.addAll(List.of(answer(200, "one"), page(status), answer(200, "two")));
        script.addAll(List.of(
                page(status),
                answer(200, "<ListBucketResult><Contents><Key>main/a</Key></Contents></ListBucketResult>")));
        store.get("a");

        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("two");
        assertThat(store.list("")).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Text/HTML", "text/plain", "application/json; charset=utf-8"})
    void soIsItsNoticeOfAnotherType(String type) throws IOException {
        script.addAll(List.of(answer(200, "one"), typed(type, answer(200, "back soon")), answer(200, "two")));
        store.get("a");

        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("two");
    }

    @Test
    void anObjectThatWasCopiedAsTextIsRead() throws IOException {
        script.add(call -> {
            call.getResponseHeaders().set("ETag", "\"1-1\"");
            typed("text/plain", answer(200, "one")).handle(call);
        });

        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("one");
    }

    @Test
    void theBucketsOwnTimeoutIsAskedAgain() throws IOException {
        script.addAll(List.of(answer(200, "one"), error(408, "Timeout"), answer(200, "two")));
        store.get("a");

        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("two");
    }

    @Test
    void renewedKeysAreUsedAtOnce() throws IOException {
        script.addAll(Collections.nCopies(2, answer(200, "x")));
        store.get("a");
        useKey("second");
        store.get("a");

        assertThat(headers("Authorization").getLast()).contains("Credential=second/");
    }

    @Test
    void keysThatAreRenewedInTwoWritesAreWaitedFor() throws IOException {
        script.addAll(List.of(answer(200, "one"), error(403, "SignatureDoesNotMatch"), answer(200, "two")));
        store.get("a");
        useKey("second");
        assertThat(store.get("a").orElseThrow()).asString(UTF_8).isEqualTo("two");

        RenewableKeys halved = S3Clients.credentials(BucketUrl.parse("s3://bills/main?credentials=" + keys));
        Files.writeString(keys, "[default]\naws_access_key_id=third\n");
        assertThatExceptionOfType(SdkException.class)
                .as("a failure that a call waits out")
                .isThrownBy(halved::resolveCredentials);
    }

    @Test
    void aConflictIsNotTakenForAnotherWritersObject() throws IOException {
        script.addAll(List.of(error(409, "ConditionalRequestConflict"), answer(200, "")));

        assertThat(store.putIfAbsent("a", new byte[] {1})).isTrue();
    }

    @Test
    void partsHaveOneSizeHoweverTheWritesAreCut() {
        upload(answer(200, "<CompleteMultipartUploadResult/>"));

        assertThat(headers("x-amz-decoded-content-length").subList(1, 3))
                .containsExactly(Integer.toString(PART_BYTES), "2");
    }

    @Test
    void anUploadThatIsGoneHasEndedWellOnlyIfTheObjectHasItsBytes() {
        HttpHandler size = size(PART_BYTES + 2);

        upload(error(404, "NoSuchUpload"), size, answer(200, "\0".repeat(PART_BYTES + 2)));
        assertThatException()
                .isThrownBy(() -> upload(
                        error(404, "NoSuchUpload"), size, answer(200, "x".repeat(PART_BYTES + 2)), answer(200, "")))
                .withMessageContaining("404");
    }

    private void upload(HttpHandler... fromItsCompletionOn) {
        script.add(
                answer(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"));
        script.addAll(Collections.nCopies(2, answer(200, "")));
        script.addAll(List.of(fromItsCompletionOn));
        try (FileStore.Sink sink = store.create("a/b")) {
            for (int length : List.of(PART_BYTES - 1, 2, 1)) {
                sink.write(new byte[length], 0, length);
            }
            sink.finish();
        }
    }

    private List<String> headers(String name) {
        return calls.stream()
                .map(call -> call.getRequestHeaders().getFirst(name))
                .toList();
    }

    private void useKey(String id) throws IOException {
        Files.writeString(keys, "[default]\naws_access_key_id=" + id + "\naws_secret_access_key=secret\n");
    }

    private static HttpHandler size(int sizeBytes) {
        return call -> {
            call.getResponseHeaders().set("Content-Length", Integer.toString(sizeBytes));
            call.sendResponseHeaders(200, -1);
        };
    }

    private static HttpHandler page(int status) {
        return call -> {
            call.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
            answer(status, call.getRequestMethod().equals("HEAD") ? "" : "<h1>Back soon</h1>")
                    .handle(call);
        };
    }

    private static HttpHandler typed(String type, HttpHandler answer) {
        return call -> {
            call.getResponseHeaders().set("Content-Type", type);
            answer.handle(call);
        };
    }

    private static HttpHandler error(int status, String code) {
        return answer(status, "<Error><Code>" + code + "</Code></Error>");
    }

    private static HttpHandler answer(int status, String body) {
        return call -> {
            call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            call.getResponseBody().write(body.getBytes(UTF_8));
        };
    }
}
