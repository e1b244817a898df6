package clickledger.simulation;

import clickledger.cluster.blob.BlobStore;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Makes a bucket of a store. Any call may fail, before or after it has taken effect, and a download may have a wrong bit.
 *
 * @param pause lets anything happen around each call
 * @param fails tells whether the next thing goes wrong
 */
record SimulatedBucket(BlobStore objects, Runnable pause, BooleanSupplier fails) implements BlobStore {
    private interface Call<T> {
        T make() throws IOException;
    }

    @Override
    public boolean isBucket() {
        return true;
    }

    @Override
    public FileStore.Sink create(String key) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        return new FileStore.Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                content.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                try {
                    return call(() -> {
                        try (FileStore.Sink sink = objects.create(key)) {
                            content.writeTo(sink);
                            return sink.finish();
                        }
                    });
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void put(String key, byte[] content) throws IOException {
        call(() -> {
            objects.put(key, content);
            return key;
        });
    }

    @Override
    public boolean putIfAbsent(String key, byte[] content) throws IOException {
        return call(() -> objects.putIfAbsent(key, content));
    }

    @Override
    public Optional<byte[]> get(String key) throws IOException {
        return call(() -> objects.get(key)).map(this::mayFlipBit);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) throws IOException {
        return call(() -> objects.get(key, offset, length)).map(this::mayFlipBit);
    }

    @Override
    public void read(String key, long sizeBytes, OutputStream into) throws IOException {
        into.write(get(key).orElseThrow(() -> new IOException(key + " has gone")));
    }

    private byte[] mayFlipBit(byte[] sound) {
        byte[] content = sound.clone();
        if (content.length > 0 && fails.getAsBoolean()) {
            content[content.length / 2] ^= 1;
        }
        return content;
    }

    @Override
    public long sizeBytes(String key) throws IOException {
        return call(() -> objects.sizeBytes(key));
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return call(() -> objects.list(prefix));
    }

    @Override
    public void move(String from, String to) throws IOException {
        Optional<byte[]> content = call(() -> objects.get(from));
        if (content.isPresent()) {
            put(to, content.get());
        }
        delete(from);
    }

    @Override
    public void delete(String key) throws IOException {
        call(() -> {
            objects.delete(key);
            return key;
        });
    }

    @Override
    public String describe(String key) {
        return objects.describe(key);
    }

    private <T> T call(Call<T> call) throws IOException {
        travel();
        T result = call.make();
        travel();
        return result;
    }

    private void travel() throws IOException {
        pause.run();
        if (fails.getAsBoolean()) {
            throw new IOException("the bucket doesn't answer");
        }
    }
}
