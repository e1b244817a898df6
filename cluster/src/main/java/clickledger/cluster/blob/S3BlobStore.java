package clickledger.cluster.blob;

import clickledger.cluster.config.BucketUrl;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Keeps objects under a prefix of an S3 bucket. The SDK repeats a call that may pass, a few times. */
public final class S3BlobStore implements BlobStore {
    private static final Logger LOG = LoggerFactory.getLogger(S3BlobStore.class);
    private static final int PART_BYTES = 8 << 20;
    private static final int CONFLICT = 409;
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final BucketUrl url;
    private final String bucket;
    private final S3Client s3;

    public S3BlobStore(BucketUrl url) throws IOException {
        this.url = url;
        bucket = url.bucket();
        s3 = S3Clients.open(url);
    }

    @Override
    public boolean isBucket() {
        return true;
    }

    @Override
    public FileStore.Sink create(String key) {
        return new Upload(key);
    }

    @Override
    public void put(String key, byte[] content) throws IOException {
        call(key, () -> s3.putObject(put -> put.bucket(bucket).key(full(key)), RequestBody.fromBytes(content)));
    }

    @Override
    public boolean putIfAbsent(String key, byte[] content) throws IOException {
        boolean stored = call(key, () -> {
            try {
                s3.putObject(put -> put.bucket(bucket).key(full(key)).ifNoneMatch("*"), RequestBody.fromBytes(content));
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() == PRECONDITION_FAILED || e.statusCode() == CONFLICT) {
                    return false;
                }
                throw e;
            }
        });
        // The SDK may have repeated a try whose answer was lost.
        return stored || Arrays.equals(content, get(key).orElse(null));
    }

    @Override
    public Optional<byte[]> get(String key) throws IOException {
        return unlessAbsent(
                key,
                () -> s3.getObjectAsBytes(get -> get.bucket(bucket).key(full(key)))
                        .asByteArrayUnsafe());
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) throws IOException {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return unlessAbsent(key, () -> {
            try {
                return s3.getObjectAsBytes(
                                get -> get.bucket(bucket).key(full(key)).range(range))
                        .asByteArrayUnsafe();
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return new byte[0];
                }
                throw e;
            }
        });
    }

    @Override
    public void read(String key, long sizeBytes, OutputStream into) throws IOException {
        try (InputStream content =
                call(key, () -> s3.getObject(get -> get.bucket(bucket).key(full(key))))) {
            if (content.transferTo(into) < sizeBytes) {
                throw new IOException("the download of " + describe(key) + " was cut off");
            }
        } catch (SdkException e) {
            throw failure(key, e);
        }
    }

    @Override
    public long sizeBytes(String key) throws IOException {
        return key.isEmpty()
                ? -1
                : unlessAbsent(
                                key,
                                () -> s3.headObject(head -> head.bucket(bucket).key(full(key)))
                                        .contentLength())
                        .orElse(-1L);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        String start = full(prefix.isEmpty() ? "" : prefix + "/");
        return call(
                prefix,
                () -> s3
                        .listObjectsV2Paginator(
                                list -> list.bucket(bucket).prefix(start).delimiter("/"))
                        .stream()
                        .flatMap(page -> Stream.concat(
                                page.contents().stream().map(S3Object::key),
                                page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                        .map(key -> key.substring(start.length()).replace("/", ""))
                        .filter(name -> !name.isEmpty())
                        .sorted()
                        .toList());
    }

    @Override
    public void move(String from, String to) throws IOException {
        unlessAbsent(
                from,
                () -> s3.copyObject(copy -> copy.sourceBucket(bucket)
                        .sourceKey(full(from))
                        .destinationBucket(bucket)
                        .destinationKey(full(to))));
        delete(from);
    }

    @Override
    public void delete(String key) throws IOException {
        call(key, () -> s3.deleteObject(delete -> delete.bucket(bucket).key(full(key))));
    }

    @Override
    public String describe(String key) {
        return url + key;
    }

    @Override
    public void close() {
        s3.close();
    }

    private String full(String key) {
        return url.prefix() + key;
    }

    private <T> Optional<T> unlessAbsent(String key, Supplier<T> request) throws IOException {
        return call(key, () -> {
            try {
                return Optional.of(request.get());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    private <T> T call(String key, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException e) {
            throw failure(key, e);
        } catch (RejectedExecutionException e) {
            throw new IOException("cannot use " + describe(key) + ": the connection was closed", e);
        }
    }

    private IOException failure(String key, RuntimeException cause) {
        return new IOException("cannot use " + describe(key) + ": " + cause.getMessage(), cause);
    }

    /** Holds one part in memory. An object that fits in one takes a single request. */
    private final class Upload extends FileStore.Sink {
        private final String key;
        private final ByteWriter part = new ByteWriter(1 << 16);
        private final CRC32C crc = new CRC32C();
        private final List<CompletedPart> parts = new ArrayList<>();
        private long sizeBytes;
        private @Nullable String unfinished;

        Upload(String key) {
            this.key = key;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            if (part.size() >= PART_BYTES) {
                sendPart();
            }
            part.write(bytes, offset, length);
            crc.update(bytes, offset, length);
            sizeBytes += length;
        }

        @Override
        public FileRef finish() {
            if (unfinished == null) {
                send(() -> s3.putObject(put -> put.bucket(bucket).key(full(key)), body()));
            } else {
                sendPart();
                send(() -> s3.completeMultipartUpload(complete -> complete.bucket(bucket)
                        .key(full(key))
                        .uploadId(unfinished)
                        .multipartUpload(all -> all.parts(parts))));
                unfinished = null;
            }
            return new FileRef(key.substring(key.lastIndexOf('/') + 1), sizeBytes, (int) crc.getValue());
        }

        @Override
        public void close() {
            try {
                if (unfinished != null) {
                    call(
                            key,
                            () -> s3.abortMultipartUpload(
                                    abort -> abort.bucket(bucket).key(full(key)).uploadId(unfinished)));
                }
            } catch (IOException e) {
                LOG.warn("an unfinished upload is left, since {}", e.getMessage());
            }
        }

        private void sendPart() {
            if (unfinished == null) {
                unfinished = send(() -> s3.createMultipartUpload(
                                create -> create.bucket(bucket).key(full(key))))
                        .uploadId();
            }
            int number = parts.size() + 1;
            String tag = send(() -> s3.uploadPart(
                            upload -> upload.bucket(bucket)
                                    .key(full(key))
                                    .uploadId(unfinished)
                                    .partNumber(number),
                            body()))
                    .eTag();
            parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            part.truncate(0);
        }

        private RequestBody body() {
            return RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(part.array(), 0, part.size()),
                    part.size(),
                    "application/octet-stream");
        }

        private <T> T send(Supplier<T> request) {
            try {
                return call(key, request);
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
        }
    }
}
