package clickledger.core.io;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message on the click's path, which packs its own fields: as CBOR it would cost as much as a hundred clicks. Its record has a
 * constructor that takes an {@link In}. Its fields never change; other fields make another {@link Format}.
 */
public interface Packed {
    void pack(Out out);

    /** Writes fields. Long byte arrays go to {@code payloads}, if there is that list. */
    record Out(ByteWriter fields, @Nullable List<byte[]> payloads) {
        public void writeBytes(byte[] bytes) {
            if (payloads == null || bytes.length < Wire.SHORTEST_PAYLOAD_BYTES) {
                fields.writeSigned(bytes.length);
                fields.write(bytes, 0, bytes.length);
            } else {
                payloads.add(bytes);
                fields.writeSigned(-payloads.size());
            }
        }

        public <T> void writeList(List<T> items, Consumer<T> writeItem) {
            fields.writeUnsigned(items.size());
            items.forEach(writeItem);
        }

        /** Any record with a {@link Format}. It must be the last field. */
        public void writeRecord(Object value) {
            byte[] encoded = Wire.encode(value, payloads);
            fields.write(encoded, 0, encoded.length);
        }
    }

    /** Reads what {@link Out} wrote. */
    record In(ByteReader fields, List<byte[]> payloads) {
        public int readInt() {
            return Math.toIntExact(fields.readUnsigned());
        }

        public byte[] readBytes() {
            int length = Math.toIntExact(fields.readSigned());
            if (length < 0) {
                return payloads.get(-length - 1);
            }
            return fields.readBytes(length);
        }

        public <T> List<T> readList(Supplier<T> readItem) {
            List<T> items = new ArrayList<>();
            for (int left = readInt(); left > 0; left--) {
                items.add(readItem.get());
            }
            return items;
        }

        public <T> T readRecord(Class<T> type) {
            int start = fields.position();
            fields.seek(fields.array().length);
            return Wire.decode(fields.array(), start, type, payloads);
        }
    }
}
