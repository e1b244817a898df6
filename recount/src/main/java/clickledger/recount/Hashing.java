package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.SortedMap;

/** SHA-256 in lower-case hex. */
public final class Hashing {
    private static final int BUFFER_BYTES = 1 << 16;

    private Hashing() {}

    public static String of(String text) {
        return of(text.getBytes(UTF_8));
    }

    public static String of(byte[] bytes) {
        return HexFormat.of().formatHex(digest().digest(bytes));
    }

    /** A list of files and their hashes, as {@code sha256sum} prints it. */
    public static String list(SortedMap<String, String> hashesByName) {
        StringBuilder text = new StringBuilder();
        hashesByName.forEach(
                (name, hash) -> text.append(hash).append("  ").append(name).append('\n'));
        return text.toString();
    }

    public static String of(Path file) {
        MessageDigest digest = digest();
        try (InputStream in = Files.newInputStream(file)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
                digest.update(buffer, 0, read);
                RecountProgress.step(RecountProgress.BLOCK);
            }
        } catch (NoSuchFileException _) {
            throw new BrokenArchiveException(file.getFileName().toString(), "is missing");
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + file, e);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Fails with the file's name unless it has the expected hash. */
    public static void check(Path file, String expected) {
        String actual = of(file);
        if (!actual.equals(expected)) {
            throw new BrokenArchiveException(
                    file.getFileName().toString(), "has changed: its SHA-256 is " + actual + ", not " + expected);
        }
    }

    public static MessageDigest digest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
