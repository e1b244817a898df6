package clickledger.recount;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder with an {@link RisingKeysFile} for each {@link ArchiveDay}. It is a cache: each is made from files whose SHA-256 was
 * checked, and named after those hashes, so one that is lost or was made from another archive costs only time.
 * One that can't be made is borrowed, and kept under another name, so that it is never taken for this node's own.
 */
final class DayIndexes {
    /** A retraction reaches a void of 60 days before, and that a click of 60 days before it. */
    private static final int ATTEMPTS_KEPT_DAYS = 125;

    /** That click's verdicts may repeat those of two months before. */
    private static final int VERDICTS_KEPT_DAYS = 190;

    private static final int MAX_BYTES_PER_KEY = 8;
    private static final int BYTES_TO_SORT_A_KEY = 32;
    private static final Pattern NAME =
            Pattern.compile("(attempts|verdicts)-([-0-9]{10})-\\p{XDigit}+\\.index(\\.borrowed)?");

    private final Path folder;
    private final IndexLenders lenders;
    private final ProvenArchive archive;
    private final Scratch scratch;
    private final Limits limits;
    private final Database database;
    private final long hashSample;

    /** @param scratch on the folder's disk */
    DayIndexes(OldRows.Indexed where, Database database, ProvenArchive archive, Scratch scratch, Limits limits) {
        folder = where.folder();
        lenders = where.lenders();
        this.database = database;
        this.archive = archive;
        this.scratch = scratch;
        this.limits = limits;
        // It goes into the names, in case another DuckDB hashes ids in another way.
        this.hashSample = database.number("SELECT xor(hash_of('short'), hash_of(repeat('and long', 9)))");
    }

    /** Makes or borrows it if need be. Empty if the disk has no room for it. It leaves the database with the threads to scan the day. */
    Optional<Path> of(ArchiveDay day) {
        database.useThreads(limits.forRows(day.slots()).threads());
        String sources = day.segments().stream()
                .map(segment -> day.file(segment).sha256())
                .collect(joining(" ", hashSample + " ", ""));
        Path path = folder.resolve("%s-%s-%s.index"
                .formatted(
                        day.kind().label(),
                        LocalDate.ofEpochDay(day.number()),
                        Hashing.of(sources).substring(0, 32)));
        try {
            return Files.exists(path) || make(day, path) ? Optional.of(path) : Optional.empty();
        } catch (BrokenArchiveException broken) {
            return Optional.of(borrow(path.getFileName().toString(), broken));
        }
    }

    private Path borrow(String name, BrokenArchiveException broken) {
        Path path = folder.resolve(name + ".borrowed");
        Iterator<IndexLenders.Lender> untried = lenders.of(name, broken.file()).iterator();
        while (!Files.exists(path)) {
            if (!untried.hasNext()) {
                throw broken;
            }
            try {
                copy(untried.next(), path);
            } catch (IOException e) {
                broken.addSuppressed(e);
            }
        }
        return path;
    }

    private void copy(IndexLenders.Lender lender, Path path) throws IOException {
        Path draft = scratch.resolve("index");
        try (OutputStream out = Files.newOutputStream(draft)) {
            long offset = 0;
            for (byte[] piece = lender.piece(0); piece.length > 0; piece = lender.piece(offset)) {
                out.write(piece);
                offset += piece.length;
                RecountProgress.step(RecountProgress.PAGE);
            }
        }
        // Otherwise a lender's damaged index would keep the next lender from being asked.
        try (RisingKeysFile index = new RisingKeysFile(draft)) {
            index.scan(0, Long.MAX_VALUE, _ -> {});
        }
        Files.createDirectories(folder);
        Files.move(draft, path, ATOMIC_MOVE);
    }

    private boolean make(ArchiveDay day, Path path) {
        if (scratch.freeBytes() - limits.reserveBytes() < 2 * MAX_BYTES_PER_KEY * day.slots()) {
            return false;
        }
        Path draft = scratch.resolve("index");
        try {
            Files.deleteIfExists(draft);
            try (RisingKeysFile.Writer writer = new RisingKeysFile.Writer(draft)) {
                write(day, writer);
                writer.finish();
            }
            Files.createDirectories(folder);
            Files.move(draft, path, ATOMIC_MOVE);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + path, e);
        }
    }

    private void write(ArchiveDay day, RisingKeysFile.Writer writer) throws IOException {
        database.set("rows", archive.unlistedTable(day.kind(), day.segments()));
        database.set("first_slots", day.segments().stream().map(day::firstSlot).toList());
        database.set("in_day", day.test());
        database.set("slot_bits", day.slotBits());
        database.set("dropped_bits", day.droppedBits());
        long roomBytes =
                limits.rangeBytes() + limits.withFreeDisk(scratch.freeBytes()).spillBytes() / 2;
        // A power of two of ranges, so that no two of them share the start of a hash.
        int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(day.slots() * BYTES_TO_SORT_A_KEY / roomBytes);
        database.set("range_shift", Long.SIZE - 1 - rangeBits);
        for (long range = 0; range < 1L << rangeBits; range++) {
            database.set("range", range);
            try {
                database.stream(Database.script("index-keys"), row -> {
                    try {
                        writer.add(row.getLong(1));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }
    }

    static void deleteOutOfReach(Path folder, long today) {
        if (!Files.isDirectory(folder)) {
            return;
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Matcher name = NAME.matcher(file.getFileName().toString());
                if (name.matches()
                        && today - LocalDate.parse(name.group(2)).toEpochDay()
                                > (name.group(1).equals("attempts") ? ATTEMPTS_KEPT_DAYS : VERDICTS_KEPT_DAYS)) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't tidy " + folder, e);
        }
    }
}
