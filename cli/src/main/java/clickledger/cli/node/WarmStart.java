package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache for nodes: the classes that a rehearsal linked, and the profiles of its methods. It
 * holds no state of a cluster.
 *
 * <p>Its name comes from the JVM's version and from each jar's name, size and time. So a node never takes the cache of
 * another build, whatever the JVM itself checks.
 */
public record WarmStart(Path file) {
    private static final String SUFFIX = ".aot";
    private static final int KEY_DIGITS = 16;

    /** Where this installation's cache for such a heap is, or would be. Empty unless the class path is all jars, as the JVM requires. */
    public static Optional<WarmStart> ofThisInstallation(Pointers pointers) {
        return of(System.getProperty("java.class.path"), Runtime.version() + " " + pointers);
    }

    static Optional<WarmStart> of(String classPath, String jvmVersion) {
        List<File> jars =
                Stream.of(classPath.split(File.pathSeparator)).map(File::new).toList();
        if (!jars.stream().allMatch(File::isFile)) {
            return Optional.empty();
        }
        StringBuilder build = new StringBuilder(jvmVersion);
        jars.forEach(jar -> build.append("\n%s %s %s".formatted(jar.getName(), jar.length(), jar.lastModified())));
        String key = Sha256.hex(List.of(build.toString().getBytes(UTF_8))).substring(0, KEY_DIGITS);
        return Optional.of(
                new WarmStart(jars.getFirst().toPath().toAbsolutePath().resolveSibling("node-" + key + SUFFIX)));
    }

    public boolean exists() {
        return Files.isReadable(file);
    }

    /** For a JVM that is to start from it. Unverified, a damaged cache would crash it at every start. */
    List<String> options() {
        return List.of("-XX:AOTCache=" + file, "-XX:+VerifySharedSpaces");
    }

    /** For a JVM that is to write down what it did, when it exits. */
    public static List<String> recordingTo(Path recording) {
        return List.of(
                "-XX:AOTMode=record",
                "-XX:AOTConfiguration=" + recording,
                "-Xlog:aot=error",
                // About an eighth of the usual counts, so that a short rehearsal reaches the methods that run once a
                // message, which a node would otherwise still be compiling minutes after its start.
                "-XX:Tier4InvocationThreshold=600",
                "-XX:Tier4MinInvocationThreshold=100",
                "-XX:Tier4CompileThreshold=3000",
                "-XX:Tier4LoadFeedback=50");
    }

    /** Makes the cache from a recording of a JVM that had these options. It appears whole or not at all. */
    public void assemble(Path recording, List<String> jvmOptions) throws IOException, InterruptedException {
        Path draft = Files.createTempFile(file.getParent(), "node-", ".draft");
        try {
            List<String> options = new ArrayList<>(jvmOptions);
            options.addAll(List.of("-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + draft));
            // Without machine code in it, the cache stays right in an image that moves to another processor.
            options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
            Process jvm = NodeJvm.process(List.of(), options).start();
            String said = new String(jvm.getInputStream().readAllBytes(), UTF_8);
            if (jvm.waitFor() != 0) {
                throw new IOException("the JVM could not make its cache: " + said.strip());
            }
            try (FileChannel written = FileChannel.open(draft)) {
                written.force(true);
            }
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Deletes this build's cache, and those that other builds left. Running nodes don't mind. */
    public void delete() throws IOException {
        try (DirectoryStream<Path> caches =
                Files.newDirectoryStream(file.getParent(), "node-" + "[0-9a-f]".repeat(KEY_DIGITS) + SUFFIX)) {
            for (Path cache : caches) {
                Files.delete(cache);
            }
        }
    }
}
