package clickledger.cluster.migration;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The fields of a message in the wire format of Protocol Buffers, as far as 0.2.0's log entries use it. */
final class Proto {
    private static final int VARINT = 0;
    private static final int BYTES = 2;

    private final List<Field> fields = new ArrayList<>();

    private record Field(int number, long value, ByteBuffer bytes) {}

    Proto(ByteBuffer message) {
        ByteBuffer in = message.slice();
        while (in.hasRemaining()) {
            long tag = varint(in);
            int type = (int) (tag & 7);
            if (type != VARINT && type != BYTES) {
                throw new IllegalArgumentException("a log entry has a field of the wire type " + type);
            }
            long value = varint(in);
            int sizeBytes = type == BYTES ? Math.toIntExact(value) : 0;
            fields.add(new Field((int) (tag >> 3), value, in.slice(in.position(), sizeBytes)));
            in.position(in.position() + sizeBytes);
        }
    }

    static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Zero if it is absent. */
    long number(int field) {
        return fields.stream()
                .filter(each -> each.number() == field)
                .mapToLong(Field::value)
                .findFirst()
                .orElse(0);
    }

    /** Empty if it is absent. */
    ByteBuffer bytes(int field) {
        return all(field).stream().findFirst().orElse(ByteBuffer.allocate(0));
    }

    List<ByteBuffer> all(int field) {
        return fields.stream()
                .filter(each -> each.number() == field)
                .map(each -> each.bytes().slice())
                .toList();
    }
}
