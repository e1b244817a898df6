package clickledger.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteOutput;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Gets back the array that a protobuf string wraps, which protobuf shows only to a sink. Nobody may change it. */
final class SharedBytes extends ByteOutput {
    private final int sizeBytes;
    private byte @Nullable [] whole;

    private SharedBytes(int sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    /** A copy, if the string is not exactly one array. */
    static byte[] of(ByteString string) {
        SharedBytes sink = new SharedBytes(string.size());
        try {
            UnsafeByteOperations.unsafeWriteTo(string, sink);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sink.whole == null ? string.toByteArray() : sink.whole;
    }

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
        if (length == sizeBytes && length == bytes.length) {
            whole = bytes;
        }
    }

    @Override
    public void writeLazy(ByteBuffer part) {}

    @Override
    public void write(byte part) {}

    @Override
    public void write(byte[] part, int offset, int length) {}

    @Override
    public void write(ByteBuffer part) {}
}
