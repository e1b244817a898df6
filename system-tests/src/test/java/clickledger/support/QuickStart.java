package clickledger.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.node.NodeJvm;
import clickledger.faults.rig.Disks;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tests start hundreds of nodes that live for seconds. An archive of their classes, made once a run, saves two fifths of each start. */
public final class QuickStart {
    /** A node's own JVM, with that archive. */
    public static final Launch ARCHIVED = archived();

    /** Also without the optimizing compiler, and with the threads of a small machine. */
    public static final Launch NODE =
            ARCHIVED.with(Launch.BRIEF.jvmOptions()).with(List.of("-XX:ActiveProcessorCount=4"));

    private QuickStart() {}

    private static Launch archived() {
        // The JVM archives only classes of the jars before the first folder, and makes no archive if it has read a
        // class from a folder.
        String jars = classPath(Files::isRegularFile);
        String jarsFirst = jars + File.pathSeparator + classPath(Files::isDirectory);
        Launch launch = new Launch(List.of("env", "CLASSPATH=" + jarsFirst), List.of(), Launch.PLAIN.mainClass());
        try {
            Path folder =
                    Files.createDirectories(Path.of("target", "quick-start")).toRealPath();
            Disks.empty(folder);
            Path classes = folder.resolve("classes.txt");
            LocalCluster cluster = LocalCluster.create(
                    folder.resolve("cluster"),
                    Ports.free(),
                    new LocalCluster.Shape(1, null, Map.of("memory.heap", "512m", "memory.ids", "32m")));
            try {
                cluster.start(
                        launch.with(Launch.BRIEF.jvmOptions()).with(List.of("-XX:DumpLoadedClassList=" + classes)));
                cluster.awaitReady();
            } finally {
                cluster.node(1).stop();
            }
            String archive = "-XX:SharedArchiveFile=" + folder.resolve("classes.jsa");
            List<String> options =
                    new ArrayList<>(NodeJvm.options(cluster.node(1).config()));
            options.addAll(List.of("-Xshare:dump", "-XX:SharedClassListFile=" + classes, archive));
            Process jvm = NodeJvm.process(List.of("env", "CLASSPATH=" + jars), options)
                    .start();
            String said = new String(jvm.getInputStream().readAllBytes(), UTF_8);
            assertThat(jvm.onExit().join().exitValue()).as(said).isZero();
            return launch.with(List.of(archive));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String classPath(Predicate<Path> wanted) {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> wanted.test(Path.of(entry)))
                .collect(Collectors.joining(File.pathSeparator));
    }
}
