package clickledger.backup;

import static clickledger.contract.ManualCluster.eventually;
import static org.junit.jupiter.api.Assumptions.abort;

import clickledger.cluster.blob.S3BlobStore;
import clickledger.cluster.config.BucketUrl;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A real S3 server on loopback, with one bucket and static credentials. */
public final class Minio implements AutoCloseable {
    private static final String KEY = "testkey";
    private static final String SECRET = "testsecret123";

    private final Path folder;
    private final int port = Ports.free();
    private Process server;

    public Minio(Path folder) throws IOException {
        this.folder = folder;
        Files.createDirectories(folder.resolve("data/bills"));
        start();
    }

    void start() throws IOException {
        ProcessBuilder command = new ProcessBuilder(
                        "minio", "server", "--address", "127.0.0.1:" + port, "--certs-dir", "certs", "data")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile());
        command.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", KEY,
                        "MINIO_ROOT_PASSWORD", SECRET,
                        "MINIO_UPDATE", "off",
                        "MINIO_BROWSER", "off",
                        "MINIO_CALLHOME_ENABLE", "off"));
        try {
            server = command.start();
        } catch (IOException _) {
            abort("minio is not installed; it comes with conda-forge's package minio-server");
        }
        try (S3BlobStore store = new S3BlobStore(BucketUrl.parse(url("bills")))) {
            eventually().ignoreExceptions().until(() -> store.list("none").isEmpty());
        }
    }

    /** {@code path} is the bucket and the prefix. */
    public String url(String path) throws IOException {
        return url(path, SECRET);
    }

    String url(String path, String secret) throws IOException {
        Path credentials = Files.writeString(
                Files.createTempFile(folder, "credentials", ""),
                "[default]\naws_access_key_id = " + KEY + "\naws_secret_access_key = " + secret + "\n");
        return "s3://" + path + "?endpoint=http://127.0.0.1:" + port + "&credentials=" + credentials;
    }

    void kill() {
        server.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
    }
}
