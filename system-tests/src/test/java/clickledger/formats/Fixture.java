package clickledger.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Unpacks the folder of a local cluster that a release wrote, and changes nothing in it but addresses and memory. */
final class Fixture {
    /** A test that starts a fixture locks this. Two copies of one cluster on a machine would share their nodes' boot marks. */
    static final String BOOT_MARKS = "the fixtures' boot marks";

    /** A cluster's ports differ in their last two digits. */
    private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d{2,3}(\\d\\d)");

    /** The files of 0.2.0 in which nodes look each other up. Each begins with a CRC-32C of the rest. */
    private static final List<String> ADDRESS_BOOKS =
            List.of("config/cluster.def", "config/roster", "data/control-0/checkpoint");

    private Fixture() {}

    static LocalCluster unpack(String name, Path folder) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(Fixture.class.getResourceAsStream("/fixtures/" + name + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(folder.resolve(entry.getName()));
                } else {
                    Files.copy(zip, folder.resolve(entry.getName()));
                }
            }
        }
        LocalCluster cluster = LocalCluster.open(folder);
        int port = Ports.free();
        Function<MatchResult, String> address =
                old -> "127.0.0.1:%05d".formatted(port + Integer.parseInt(old.group(1)));
        for (LocalNode node : cluster.nodes()) {
            Path settings = node.configDir().resolve("node.properties");
            Files.writeString(
                    settings,
                    ADDRESS.matcher(Files.readString(settings))
                            .replaceAll(address)
                            .replaceAll("memory.heap=.*", "memory.heap=512m")
                            .replaceAll("memory.ids=.*", "memory.ids=64m"));
            if (cluster.nodes().size() > 1) {
                readdress(node, address);
            }
        }
        return cluster;
    }

    /** Writes a file that begins with a CRC-32C of the rest, and gives what it wrote. */
    static byte[] writeChecked(Path file, byte[] content) throws IOException {
        CRC32C crc = new CRC32C();
        crc.update(content, Integer.BYTES, content.length - Integer.BYTES);
        Files.write(
                file, ByteBuffer.wrap(content).putInt(0, (int) crc.getValue()).array());
        return content;
    }

    /** The old and the new ports are all written with five digits, so nothing in a file moves. */
    private static void readdress(LocalNode node, Function<MatchResult, String> address) throws IOException {
        for (String name : ADDRESS_BOOKS) {
            Path file = node.directory().resolve(name);
            if (Files.exists(file)) {
                String moved =
                        ADDRESS.matcher(Files.readString(file, ISO_8859_1)).replaceAll(address);
                writeChecked(file, moved.getBytes(ISO_8859_1));
            }
        }
    }
}
