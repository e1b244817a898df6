package clickledger.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackedUpFilesTest {
    private static final byte[] CONTENT = {1, 2, 3};

    private final BackedUpFiles sound =
            new BackupFolder(new SimulatedDisk(new SplittableRandom(1))).files(ShardId.click(0));
    private FileRef file;

    @BeforeEach
    void backUpOneFile() throws IOException {
        try (FileStore.Sink sink = new MemoryFileStore().create("file")) {
            sink.write(CONTENT);
            file = sink.finish();
        }
        sound.add(file, out -> out.write(CONTENT));
    }

    @Test
    void aRestoreAsksAgainForWhatSeemsDamagedOrMissing() throws IOException {
        Set<String> wrongOnce = new HashSet<>(Set.of("sizeBytes", "read"));
        MemoryFileStore restored = new MemoryFileStore();

        answering((_, method, arguments) -> {
                    if (!wrongOnce.remove(method.getName())) {
                        return method.invoke(sound.store(), arguments);
                    }
                    if (method.getName().equals("read")) {
                        ((OutputStream) arguments[2]).write(new byte[CONTENT.length]);
                    }
                    return -1L;
                })
                .restore(file, restored);

        assertThat(wrongOnce).isEmpty();
        assertThat(restored.bytes("file")).isEqualTo(CONTENT);
    }

    @Test
    void aLastingRefusalIsNoDamage() {
        BackedUpFiles refusing = answering((_, method, arguments) -> {
            if (method.getName().equals("read")) {
                throw new BlobStore.ForbiddenException("it is in an archival class", null);
            }
            return method.invoke(sound.store(), arguments);
        });

        assertThatException()
                .isThrownBy(() -> refusing.has(file, true))
                .withMessageContainingAll("can't be read back", "archival class");
    }

    @Test
    void anObjectOnWhichTheStoreFailsIsToBeCopiedAgain() {
        BackedUpFiles failing = answering((_, _, _) -> {
            throw new IOException("503");
        });

        assertThat(failing.has(file, true)).isFalse();
    }

    private BackedUpFiles answering(InvocationHandler store) {
        return new BackedUpFiles(
                (BlobStore) Proxy.newProxyInstance(
                        BlobStore.class.getClassLoader(),
                        new Class<?>[] {BlobStore.class},
                        (proxy, method, arguments) -> method.isDefault()
                                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                                : store.invoke(proxy, method, arguments)),
                sound.shard());
    }
}
