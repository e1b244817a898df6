package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.SimulatedDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** Backs up to a bucket whose answers to chosen calls are wrong or late. */
class BucketAnswersTest {
    private static final int DAYS = 4;
    private static final Fault NONE = (_, _, sound) -> sound.call();

    private interface Fault {
        Object answer(String method, Object key, Callable<Object> sound) throws Exception;
    }

    private final Schedule schedule = new Schedule(0);
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
    private final BlobStore bucket = new SimulatedBucket(new BackupFolder(disk).store(), () -> {}, () -> false);
    private Fault fault = NONE;
    private final BackupFolder folder = new BackupFolder((BlobStore) Proxy.newProxyInstance(
            BlobStore.class.getClassLoader(),
            new Class<?>[] {BlobStore.class},
            (_, method, arguments) -> fault.answer(
                    method.getName(), arguments == null ? "" : arguments[0], () -> invoke(method, arguments))));

    private Object invoke(Method method, Object[] arguments) throws Exception {
        try {
            return method.invoke(bucket, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause() instanceof Exception cause ? cause : e;
        }
    }

    @Test
    void aSnapshotThatIsMisreadAllThroughOnePruningStays() throws IOException {
        backUp(3);
        fault = (method, key, sound) ->
                method.equals("get") && key.equals("000001.snapshot") && disk.exists("000002.snapshot")
                        ? flipped(key)
                        : sound.call();

        backUp(3);

        assertThat(folder.snapshots()).containsExactly("000001", "000002");
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    @Test
    void aRestoreReadsAgainTheSnapshotAndEachFileThatItChecks() throws IOException {
        backUp(3);
        Set<String> misread = new TreeSet<>();
        fault = (method, key, sound) -> {
            byte[] content = method.matches("get|download") ? disk.peek(key.toString()) : null;
            if (content == null || !misread.add(key.toString())) {
                return sound.call();
            }
            bucket.put(key.toString(), flipped(key).orElseThrow());
            try {
                return sound.call();
            } finally {
                bucket.put(key.toString(), content);
            }
        };

        Restore restore = Restore.of(folder, null, Map.of("offload.url", "unused"));
        restore.check(restore.snapshot().shardMap().allShards());

        assertThat(misread).contains("000001.snapshot").anyMatch(key -> key.endsWith(".parquet"));
    }

    @Test
    void aSnapshotThatOneListingMissesStays() throws IOException {
        backUp(9);
        Fault missingOnce = (method, key, sound) -> {
            if (!method.equals("list") || !key.equals("")) {
                return sound.call();
            }
            fault = NONE;
            return bucket.list("").stream()
                    .filter(name -> !name.equals("000001.snapshot"))
                    .toList();
        };
        fault = (method, key, sound) -> {
            if (method.equals("put") && key.equals("history")) {
                fault = missingOnce;
            }
            return sound.call();
        };

        backUp(9);
        backUp(9);

        assertThat(fault).isSameAs(NONE);
        assertThat(folder.snapshots())
                .as("the snapshots after one wrong listing")
                .containsExactly("000001", "000002", "000003");
    }

    @Test
    void aSnapshotThatIsDamagedIsDeleted() throws IOException {
        backUp(3);
        backUp(3);
        bucket.put("000001.snapshot", flipped("000001.snapshot").orElseThrow());

        backUp(3);

        assertThat(folder.snapshots()).containsExactly("000002", "000003");
    }

    @Test
    void aBackupThatWakesAfterItsNumberWasPrunedFailsAndItsSnapshotGoes() throws IOException {
        backUp(1);
        fault = (method, key, sound) -> {
            if (method.equals("putIfAbsent") && key.equals("000002.snapshot")) {
                fault = NONE;
                for (int others = 0; others < 3; others++) {
                    backUp(1);
                }
                assertThat(folder.snapshots()).doesNotContain("000002");
            }
            return sound.call();
        };

        assertThatException().isThrownBy(() -> backUp(9)).withMessageContaining("another backup has added a snapshot");

        backUp(9);
        assertThat(folder.snapshots()).containsExactly("000004", "000005");
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    @Test
    void numbersThatAnOperatorHasFreedAreUsedAgain() throws IOException {
        backUp(1);
        byte[] first = bucket.get("000001.snapshot").orElseThrow();
        backUp(1);
        backUp(1);
        bucket.put("000001.snapshot", first);
        bucket.delete("000003.snapshot");

        backUp(9);
        backUp(9);

        assertThat(folder.snapshots()).containsExactly("000001", "000002", "000003");
    }

    /** All fall on one day, so that none is kept for being a day's last. */
    private void backUp(int keep) throws IOException {
        if (folder.snapshots().isEmpty()) {
            schedule.work(8, DAYS);
        }
        new Backup(new SimulatedBackupSource(schedule, 0), folder, _ -> {}).take(keep, false);
    }

    private Optional<byte[]> flipped(Object key) throws IOException {
        Optional<byte[]> content = bucket.get(key.toString()).map(byte[]::clone);
        content.ifPresent(bytes -> bytes[bytes.length / 2] ^= 1);
        return content;
    }
}
