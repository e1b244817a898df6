package clickledger.core.clicks.growth;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A {@link Seed} in a child's folder. A seed grows with its parent, so the log holds only a <i>stand-in</i>, with the births and this
 * file's size and checksum.
 */
public record SeedFile(FileRef file) {
    public static final String PREFIX = "seed-";

    /** No file has this name. */
    private static final String STAND_IN = "seed";

    /** Replicas of the parent may make different seeds, and each leader of the child may spread another. */
    private SeedFile(long sizeBytes, int crc32c) {
        this(new FileRef(PREFIX + sizeBytes + "-" + HexFormat.of().toHexDigits(crc32c), sizeBytes, crc32c));
    }

    /** Nothing if the entry holds the seed itself, as those of format version 3 do. */
    public static Optional<SeedFile> behind(Seed logged) {
        return logged.files().stream()
                .filter(file -> file.name().equals(STAND_IN))
                .findAny()
                .map(file -> new SeedFile(file.sizeBytes(), file.crc32c()));
    }

    /** The only file that the seed's stand-in names. */
    public static FileRef referenceTo(Seed seed) {
        FileRef file = of(Wire.encode(new Content(seed))).file();
        return new FileRef(STAND_IN, file.sizeBytes(), file.crc32c());
    }

    public static FileRef write(FileStore files, Seed seed) {
        byte[] bytes = Wire.encode(new Content(seed));
        try (FileStore.Sink sink = files.create(of(bytes).file().name())) {
            sink.write(bytes);
            return sink.finish();
        }
    }

    public Seed read(FileStore files) {
        byte[] bytes = new byte[Math.toIntExact(file.sizeBytes())];
        files.read(file.name(), 0, bytes, 0, bytes.length);
        if (!of(bytes).equals(this)) {
            throw new DamagedFileException(file.name(), "its checksum is wrong");
        }
        return Wire.decode(bytes, Content.class).seed();
    }

    private static SeedFile of(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return new SeedFile(bytes.length, (int) crc.getValue());
    }

    @Format(value = "click.seed-file", since = 4)
    record Content(Seed seed) {}
}
