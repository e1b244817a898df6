package clickledger.cluster.blob;

import clickledger.blocks.ByteWriter;
import clickledger.cluster.config.BucketUrl;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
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
import software.amazon.awssdk.awscore.exception.AwsServiceException;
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
    private static final int READ_BYTES = 1 << 16;
    private static final Duration CONFLICT_PATIENCE = Duration.ofSeconds(10);
    private static final int BAD_REQUEST = 400;
    private static final int FORBIDDEN = 403;
    private static final int NOT_FOUND = 404;
    private static final int REQUEST_TIMEOUT = 408;
    private static final int CONFLICT = 409;
    private static final int PRECONDITION_FAILED = 412;
    private static final int TOO_LARGE = 413;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int SERVER_ERROR = 500;
    private static final int UNAVAILABLE = 503;

    private final BucketUrl url;
    private final String bucket;
    private final RenewableKeys keys;
    private final S3Client s3;
    private final Duration patience;
    private volatile boolean hasAnswered;

    public S3BlobStore(BucketUrl url) throws IOException {
        this(url, Duration.ZERO);
    }

    /** It goes on trying each call for so long, but only once the bucket has answered, so that a wrong address fails at once. */
    public S3BlobStore(BucketUrl url, Duration patience) throws IOException {
        this.patience = patience;
        this.url = url;
        bucket = url.bucket();
        keys = S3Clients.credentials(url);
        s3 = S3Clients.open(url, keys);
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
        for (Patience conflicts = new Patience(CONFLICT_PATIENCE); ; ) {
            try {
                call(
                        key,
                        () -> s3.putObject(
                                put -> put.bucket(bucket).key(full(key)).ifNoneMatch("*"),
                                RequestBody.fromBytes(content)));
                return true;
            } catch (IOException e) {
                if (hasStatus(e, PRECONDITION_FAILED)) {
                    // The SDK may have repeated a try whose answer was lost.
                    return Arrays.equals(content, get(key).orElse(null));
                }
                if (!hasStatus(e, CONFLICT)) {
                    throw e;
                }
                conflicts.pauseAfter(e);
            }
        }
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
        return unlessAbsent(key, () -> piece(key, offset, length));
    }

    private byte[] piece(String key, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        try {
            return s3.getObjectAsBytes(get -> get.bucket(bucket).key(full(key)).range(range))
                    .asByteArrayUnsafe();
        } catch (S3Exception e) {
            if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                return new byte[0];
            }
            throw e;
        }
    }

    @Override
    public void read(String key, long sizeBytes, OutputStream into) throws IOException {
        byte[] buffer = new byte[READ_BYTES];
        long doneBytes = 0;
        Patience tries = new Patience(patience);
        while (true) {
            String range = doneBytes == 0 ? null : "bytes=" + doneBytes + "-";
            try (InputStream content = call(
                    key,
                    () -> s3.getObject(get -> get.bucket(bucket).key(full(key)).range(range)))) {
                for (int length; (length = readUnlessCut(content, buffer)) >= 0; doneBytes += length) {
                    into.write(buffer, 0, length);
                    tries = new Patience(patience);
                }
            } catch (SdkException e) {
                throw failure(key, e);
            }
            if (doneBytes >= sizeBytes) {
                return;
            }
            tries.pauseAfter(new IOException("the download of " + describe(key) + " was cut off"));
        }
    }

    /** A download that is reset or stalls ends like one that is closed early. */
    private static int readUnlessCut(InputStream content, byte[] buffer) {
        try {
            return content.read(buffer);
        } catch (IOException | SdkException e) {
            LOG.debug("a download has ended", e);
            return -1;
        }
    }

    @Override
    public long sizeBytes(String key) throws IOException {
        return key.isEmpty() ? -1 : unlessAbsent(key, () -> head(key)).orElse(-1L);
    }

    /** The SDK takes any 404 to a HEAD for an absent key, also a proxy's. Only the answer to a GET has a body that says so. */
    private long head(String key) {
        try {
            return s3.headObject(head -> head.bucket(bucket).key(full(key))).contentLength();
        } catch (NoSuchKeyException e) {
            piece(key, 0, 1);
            throw SdkException.create("a HEAD did not find it, but a GET did", e);
        }
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return list(prefix, "");
    }

    @Override
    public List<String> list(String prefix, String nameStart) throws IOException {
        String start = full(prefix.isEmpty() ? "" : prefix + "/");
        return call(
                prefix,
                () ->
                        s3
                                .listObjectsV2Paginator(list -> list.bucket(bucket)
                                        .prefix(start + nameStart)
                                        .delimiter("/"))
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
        for (Patience tries = new Patience(patience); ; ) {
            try {
                T answer = request.get();
                hasAnswered = true;
                return answer;
            } catch (SdkException | UncheckedIOException e) {
                if (e instanceof AwsServiceException answer
                        && (answer.isThrottlingException() || answer.statusCode() == UNAVAILABLE)) {
                    hasAnswered = true;
                }
                if (!hasAnswered || isRefusal(e)) {
                    throw failure(key, e);
                }
                tries.pauseAfter(failure(key, e));
            } catch (RejectedExecutionException e) {
                throw new IOException("cannot use " + describe(key) + ": the connection was closed", e);
            }
        }
    }

    /** Whether the bucket itself has said no, and would say so again. */
    private boolean isRefusal(RuntimeException failure) {
        if (!(failure instanceof AwsServiceException answer) || answer.isThrottlingException()) {
            return false;
        }
        return switch (answer.statusCode()) {
            // Keys that have expired get 400, and may be renewed in their file.
            case BAD_REQUEST, REQUEST_TIMEOUT -> false;
            case FORBIDDEN -> !keys.haveJustChanged();
            case CONFLICT, PRECONDITION_FAILED, TOO_LARGE -> true;
            default -> answer.statusCode() < SERVER_ERROR && hasErrorCode(answer);
        };
    }

    /** A proxy's own page has none, and nor has an answer that was cut off. */
    private static boolean hasErrorCode(AwsServiceException answer) {
        return answer.awsErrorDetails() != null && answer.awsErrorDetails().errorCode() != null;
    }

    private static boolean hasStatus(IOException failure, int status) {
        return failure.getCause() instanceof S3Exception answer && answer.statusCode() == status;
    }

    private IOException failure(String key, RuntimeException cause) {
        String message = "cannot use " + describe(key) + ": " + cause.getMessage();
        return cause instanceof S3Exception answer && answer.statusCode() == FORBIDDEN
                ? new ForbiddenException(message, cause)
                : new IOException(message, cause);
    }

    /** Holds one part in memory. An object that fits in one takes a single request. Some stores want all parts but the last to have one size. */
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
            for (int done = 0; done < length; ) {
                if (part.size() == PART_BYTES) {
                    sendPart();
                }
                int taken = Math.min(length - done, PART_BYTES - part.size());
                part.write(bytes, offset + done, taken);
                done += taken;
            }
            crc.update(bytes, offset, length);
            sizeBytes += length;
        }

        @Override
        public FileRef finish() {
            if (unfinished == null) {
                send(() -> s3.putObject(put -> put.bucket(bucket).key(full(key)), body()));
            } else {
                sendPart();
                complete();
                unfinished = null;
            }
            return written();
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

        private void complete() {
            try {
                try {
                    call(
                            key,
                            () -> s3.completeMultipartUpload(complete -> complete.bucket(bucket)
                                    .key(full(key))
                                    .uploadId(unfinished)
                                    .multipartUpload(all -> all.parts(parts))));
                } catch (IOException e) {
                    // If the SDK has repeated a try whose answer was lost, the upload is gone and the object is there.
                    if (!hasStatus(e, NOT_FOUND) || !isStored()) {
                        throw e;
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
        }

        /** Its size would not tell it from a damaged object that it was to replace. */
        private boolean isStored() throws IOException {
            try {
                download(key, written(), OutputStream.nullOutputStream());
                return true;
            } catch (DamagedFileException _) {
                return false;
            }
        }

        private FileRef written() {
            return new FileRef(key.substring(key.lastIndexOf("/") + 1), sizeBytes, (int) crc.getValue());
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
