package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Payload;
import clickledger.raft.Voters;
import clickledger.raft.Write;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * A record's bytes: its kind, its body's length, the body, and a tail. The tail has the complement of the number of sectors of zeros before
 * it, a CRC-32C of all so far, and a last byte. Numbers are big-endian. The first byte, the tail's first and the last are never zero, so
 * a record that was written whole accounts for each of its sectors of zeros, and damage to it can't pass for an unfinished write.
 */
final class RecordFormat {
    static final int HEAD_BYTES = 1 + Integer.BYTES;
    static final int TAIL_BYTES = 2 * Integer.BYTES + 1;

    /** What a {@link #filler} needs, with a ballot that has a vote. */
    static final int FILLER_BYTES = HEAD_BYTES + 2 * (Long.BYTES + Integer.BYTES) + TAIL_BYTES;

    /** Where a command's payload begins in its record. */
    static final int PAYLOAD_OFFSET = HEAD_BYTES + 2 * Long.BYTES;

    static final SegmentScan.Framing FRAMING = new SegmentScan.Framing() {
        @Override
        public int headBytes() {
            return HEAD_BYTES;
        }

        @Override
        public long end(byte[] file, int start) {
            return RecordFormat.end(file, start);
        }

        @Override
        public boolean isSound(byte[] file, int start) {
            return RecordFormat.isSound(file, start);
        }

        @Override
        public int tailBytes() {
            return TAIL_BYTES;
        }

        @Override
        public boolean accountsForItsZeros(byte[] file, int start) {
            int tail = (int) end(file, start) - TAIL_BYTES;
            int written = ~ByteBuffer.wrap(file).getInt(tail);
            // The bounds matter if a lost sector has taken part of the length, so that these bytes are no tail.
            return file[start] != 0
                    && file[tail + TAIL_BYTES - 1] == LAST_BYTE
                    && written <= (tail - start) / Disk.SECTOR_BYTES
                    && written >= zeroSectors(start, tail - start, at -> file[start + at]);
        }
    };

    /** "CLOG", with which a {@link LogRecord.Start}'s body begins. The version follows, and holds for the whole file. */
    private static final int FORMAT_ID = 0x434C4F47;

    private static final int VERSION = 1;
    private static final byte LAST_BYTE = (byte) 0xA5;
    private static final byte[] NO_PAYLOAD = {};

    // Each has several bits set, so a record whose first byte a power cut has lost is never taken for one with a
    // flipped bit.
    private static final byte START = 0x31;
    private static final byte BALLOT = 0x32;
    private static final byte COMMAND = 0x33;
    private static final byte CHANGE = 0x34;
    private static final byte TRUNCATION = 0x35;
    private static final byte RESET = 0x36;
    private static final byte TRIM = 0x37;

    /** A record in parts, so that a payload is never copied. Its tail depends on its place in the file. */
    record Encoded(byte[] head, byte[] payload) {
        int sizeBytes() {
            return head.length + payload.length + TAIL_BYTES;
        }

        void writeTo(Disk.Appender file, int start) throws IOException {
            file.write(head);
            file.write(payload);
            file.write(tail(start));
        }

        /** As the first record of a file. */
        byte[] joined() {
            return ByteBuffer.allocate(sizeBytes())
                    .put(head)
                    .put(payload)
                    .put(tail(0))
                    .array();
        }

        private byte[] tail(int start) {
            int zeros = zeroSectors(
                    start, head.length + payload.length, at -> at < head.length ? head[at] : payload[at - head.length]);
            ByteBuffer tail = ByteBuffer.allocate(TAIL_BYTES).putInt(~zeros);
            CRC32C crc = new CRC32C();
            crc.update(head);
            crc.update(payload);
            crc.update(tail.array(), 0, Integer.BYTES);
            return tail.putInt((int) crc.getValue()).put(LAST_BYTE).array();
        }
    }

    private RecordFormat() {}

    static Encoded encode(LogRecord record) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(new byte[HEAD_BYTES]);
        writeBody(record, new DataOutputStream(bytes));
        byte[] head = bytes.toByteArray();
        byte[] payload = record instanceof LogRecord.Append(long _, Entry.Command(long _, LogPayload command))
                ? command.load()
                : NO_PAYLOAD;
        ByteBuffer.wrap(head).put(kindOf(record)).putInt(head.length - HEAD_BYTES + payload.length);
        return new Encoded(head, payload);
    }

    /**
     * Repeats the ballot, which changes nothing, in a record that ends at a multiple of {@code unitBytes}. No reader looks at the zeros
     * that lengthen its body.
     */
    static Encoded filler(LogRecord.Ballot ballot, int start, int unitBytes) throws IOException {
        Encoded plain = encode(ballot);
        byte[] zeros = new byte[Math.floorMod(-start - plain.sizeBytes(), unitBytes)];
        ByteBuffer.wrap(plain.head()).putInt(1, plain.head().length - HEAD_BYTES + zeros.length);
        return new Encoded(plain.head(), zeros);
    }

    /** Where the record at {@code start} says that it ends, which may be past the end of the bytes. */
    static long end(byte[] bytes, int start) {
        long bodyBytes = bytes.length - start < HEAD_BYTES
                ? 0
                : Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt(start + 1));
        return start + HEAD_BYTES + bodyBytes + TAIL_BYTES;
    }

    static boolean isSound(byte[] bytes, int start) {
        long end = end(bytes, start);
        return end <= bytes.length && bytes[(int) end - 1] == LAST_BYTE && checksumError(bytes, start) == 0;
    }

    /** Whether the record has its tail, and one more sector of zeros than that counts. */
    static boolean lacksOneSector(byte[] file, int start) {
        long end = end(file, start);
        if (end > file.length || file[(int) end - 1] != LAST_BYTE) {
            return false;
        }
        int tail = (int) end - TAIL_BYTES;
        return ~ByteBuffer.wrap(file).getInt(tail) + 1 == zeroSectors(start, tail - start, at -> file[start + at]);
    }

    static int checksumOffset(byte[] bytes, int start) {
        return (int) end(bytes, start) - Integer.BYTES - 1;
    }

    /** The bits in which the stored checksum differs from that of the bytes before it. */
    static int checksumError(byte[] bytes, int start) {
        int checksum = checksumOffset(bytes, start);
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, checksum - start);
        return (int) crc.getValue() ^ ByteBuffer.wrap(bytes).getInt(checksum);
    }

    /**
     * Decodes a sound record.
     *
     * @param payloads gives a command's payload, by its size
     * @throws IOException if a later release wrote it
     */
    static LogRecord decode(byte[] bytes, int start, IntFunction<Payload> payloads, String file) throws IOException {
        int bodyStart = start + HEAD_BYTES;
        ByteBuffer body = ByteBuffer.wrap(bytes, bodyStart, (int) end(bytes, start) - TAIL_BYTES - bodyStart);
        return switch (bytes[start]) {
            case START -> readStart(body, file);
            case BALLOT -> new LogRecord.Ballot(readBallot(body));
            case COMMAND ->
                new LogRecord.Append(
                        body.getLong(), new Entry.Command(body.getLong(), payloads.apply(body.remaining())));
            case CHANGE -> new LogRecord.Append(body.getLong(), new Entry.Change(body.getLong(), readVoters(body)));
            case TRUNCATION -> new LogRecord.Truncation(body.getLong());
            case RESET -> new LogRecord.Reset(readBase(body));
            case TRIM -> new LogRecord.Trim(readBase(body));
            default -> throw new IOException(file + " has a record of the unknown kind " + bytes[start]);
        };
    }

    /** How many whole sectors hold only zeros, in bytes that lie at {@code start} in a file. It leaves a sector at its first other byte. */
    private static int zeroSectors(int start, int length, IntUnaryOperator byteAt) {
        int count = 0;
        for (int from = Math.floorMod(-start, Disk.SECTOR_BYTES);
                from + Disk.SECTOR_BYTES <= length;
                from += Disk.SECTOR_BYTES) {
            int zeros = 0;
            while (zeros < Disk.SECTOR_BYTES && byteAt.applyAsInt(from + zeros) == 0) {
                zeros++;
            }
            count += zeros / Disk.SECTOR_BYTES;
        }
        return count;
    }

    private static void writeBody(LogRecord record, DataOutputStream out) throws IOException {
        switch (record) {
            case LogRecord.Start start -> write(start, out);
            case LogRecord.Ballot(Write.Ballot ballot) -> write(ballot, out);
            case LogRecord.Append(long index, Entry entry) -> {
                out.writeLong(index);
                out.writeLong(entry.term());
                if (entry instanceof Entry.Change change) {
                    write(change.voters(), out);
                }
            }
            case LogRecord.Truncation(long firstIndex) -> out.writeLong(firstIndex);
            case LogRecord.Reset(Base base) -> write(base, out);
            case LogRecord.Trim(Base base) -> write(base, out);
        }
    }

    private static byte kindOf(LogRecord record) {
        return switch (record) {
            case LogRecord.Start _ -> START;
            case LogRecord.Ballot _ -> BALLOT;
            case LogRecord.Append append -> append.entry() instanceof Entry.Change ? CHANGE : COMMAND;
            case LogRecord.Truncation _ -> TRUNCATION;
            case LogRecord.Reset _ -> RESET;
            case LogRecord.Trim _ -> TRIM;
        };
    }

    private static void write(LogRecord.Start start, DataOutputStream out) throws IOException {
        out.writeInt(FORMAT_ID);
        out.writeInt(VERSION);
        write(start.self(), out);
        out.writeLong(start.run());
        out.writeLong(start.runs().forgottenCount());
        out.writeInt(start.runs().ends().size());
        for (Mark end : start.runs().ends()) {
            out.writeLong(end.run());
            out.writeLong(end.count());
        }
        write(start.ballot(), out);
        write(start.base(), out);
        out.writeLong(start.nextIndex());
    }

    private static LogRecord.Start readStart(ByteBuffer body, String file) throws IOException {
        if (body.getInt() != FORMAT_ID) {
            throw new IOException(file + " is not a log of clickledger's");
        }
        int version = body.getInt();
        if (version != VERSION) {
            throw new IOException(file + " has format " + version + ", which needs a newer clickledger");
        }
        MemberId self = readMember(body);
        long run = body.getLong();
        long forgottenCount = body.getLong();
        List<Mark> ends = new ArrayList<>();
        for (int left = body.getInt(); left > 0; left--) {
            ends.add(new Mark(body.getLong(), body.getLong()));
        }
        return new LogRecord.Start(
                self, run, new LogEpochs(forgottenCount, ends), readBallot(body), readBase(body), body.getLong());
    }

    private static void write(Write.Ballot ballot, DataOutputStream out) throws IOException {
        out.writeLong(ballot.term());
        MemberId vote = ballot.vote();
        write(vote == null ? List.of() : List.of(vote), out);
    }

    private static Write.Ballot readBallot(ByteBuffer body) {
        long term = body.getLong();
        List<MemberId> vote = readMembers(body);
        return new Write.Ballot(term, vote.isEmpty() ? null : vote.getFirst());
    }

    private static void write(Base base, DataOutputStream out) throws IOException {
        out.writeLong(base.index());
        out.writeLong(base.term());
        write(base.voters(), out);
    }

    private static Base readBase(ByteBuffer body) {
        return new Base(body.getLong(), body.getLong(), readVoters(body));
    }

    private static void write(Voters voters, DataOutputStream out) throws IOException {
        write(voters.current(), out);
        write(voters.outgoing(), out);
    }

    private static Voters readVoters(ByteBuffer body) {
        return new Voters(readMembers(body), readMembers(body));
    }

    private static void write(List<MemberId> members, DataOutputStream out) throws IOException {
        out.writeInt(members.size());
        for (MemberId member : members) {
            write(member, out);
        }
    }

    private static List<MemberId> readMembers(ByteBuffer body) {
        List<MemberId> members = new ArrayList<>();
        for (int left = body.getInt(); left > 0; left--) {
            members.add(readMember(body));
        }
        return members;
    }

    private static void write(MemberId member, DataOutputStream out) throws IOException {
        out.writeInt(member.node());
        out.writeLong(member.incarnation());
    }

    private static MemberId readMember(ByteBuffer body) {
        return new MemberId(body.getInt(), body.getLong());
    }
}
