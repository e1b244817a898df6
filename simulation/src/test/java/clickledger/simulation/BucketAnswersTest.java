package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up to a bucket whose answers to chosen calls are wrong or late. */
class BucketAnswersTest {
    private static final int DAYS = 4;
    private static final Fault NONE = (_, _, sound) -> sound.call();

    private interface Fault {
        Object answer(String method, Object key, Callable<Object> sound) throws Exception;
    }

    private final FaultSchedule schedule = new FaultSchedule(0);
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

    @Test
    void aPartOnWhichTheBucketFailsIsCopiedAgain() throws IOException {
        backUpSealedDays();
        Set<String> rotten = rot(disk.paths("click-0/.*\\.part.*").getFirst());

        backUp(3);

        assertThat(rotten).isEmpty();
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"000001.snapshot", "000002.snapshot"})
    void aSnapshotOnWhichTheBucketFailsStopsOnlyThePruning(String key) throws IOException {
        backUp(3);
        backUp(3);
        rot(key);

        for (int backups = 0; backups < 2; backups++) {
            assertThatException().isThrownBy(() -> backUp(1)).withMessageContainingAll(key, "nothing was pruned");
        }

        assertThat(folder.snapshots()).containsExactly("000001", "000002", "000003", "000004");
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
        bucket.put(key, new byte[0]);
        fault = NONE;
        backUp(1);
        assertThat(folder.snapshots()).containsExactly("000005");
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    @Test
    void soDoesTheFirstWhileItIsTheOnlyOne() throws IOException {
        backUp(3);
        rot("000001.snapshot");

        assertThatException().isThrownBy(() -> backUp(3)).withMessageContaining("nothing was pruned");

        fault = NONE;
        assertThat(folder.snapshots()).containsExactly("000001", "000002");
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    @Test
    void aFailureOnASnapshotIsNoFirstSignOfDamage() throws IOException {
        backUp(3);
        backUp(3);
        fault = (method, key, sound) -> {
            if (!method.equals("get") || !key.equals("000001.snapshot")) {
                return sound.call();
            }
            if (disk.exists("000003.snapshot")) {
                return flipped(key);
            }
            throw new IOException("503");
        };

        backUp(3);

        assertThat(folder.snapshots()).containsExactly("000001", "000002", "000003");
    }

    @Test
    void noBackupPassesOverANewestSnapshotWhoseHistoryIsUnknown() throws IOException {
        backUp(3);
        byte[] first = bucket.get("history").orElseThrow();
        backUp(3);
        bucket.put("history", first);
        rot("000002.snapshot");

        assertThatException().isThrownBy(() -> backUp(3)).withMessageContaining("503 for 000002.snapshot");

        assertThat(folder.snapshots()).containsExactly("000001", "000002");
    }

    @Test
    void theHistoryOfAPrunedSnapshotIsNotTakenForTheNewests() throws IOException {
        backUp(3);
        backUp(3);
        byte[] second = bucket.get("history").orElseThrow();
        backUp(3);
        bucket.put("history", second);
        bucket.delete("000002.snapshot");
        rot("000003.snapshot");

        assertThatException().isThrownBy(() -> backUp(3)).withMessageContaining("503 for 000003.snapshot");

        assertThat(folder.snapshots()).containsExactly("000001", "000003");
    }

    @Test
    @KnownIssue(failsWith = "503 for kept")
    void aBackupIsTakenThoughTheBucketFailsOnOneOfItsNotes() throws IOException {
        backUp(3);
        rot("kept");

        backUp(3);

        assertThat(folder.snapshots()).containsExactly("000001", "000002");
    }

    @Test
    @KnownIssue(failsWith = "503 for click-0/")
    void aRestoreCanDoWithoutASealedFileOnWhichTheBucketFails() throws IOException {
        backUpSealedDays();
        String key = disk.paths("click-0/.*attempts-click-0-0000000000.*").getFirst();
        bucket.put(key, flipped(key).orElseThrow());
        restore();

        rot(key);

        restore();
    }

    private void restore() throws IOException {
        Restore restore = Restore.of(folder, null, Map.of("offload.url", "unused"));
        new FaultSchedule(0, Setup.draw(0).withSpec(restore.snapshot().spec()), UnaryOperator.identity())
                .world()
                .restore(restore);
    }

    private void backUpSealedDays() throws IOException {
        for (int day = 0; day < 8; day++) {
            schedule.sendThenSkip(10, Duration.ofDays(1).toMillis());
            schedule.world().scheduler().runFor(10_000);
        }
        backUp(3);
    }

    /** The bucket gives the object's size, but fails on its bytes until it is written again. Gives the keys that are still so. */
    private Set<String> rot(String rottenKey) {
        Set<String> rotten = ConcurrentHashMap.newKeySet();
        rotten.add(rottenKey);
        fault = (method, key, sound) -> {
            if (method.matches("get|read|download") && rotten.contains(key.toString())) {
                throw new IOException("503 for " + key);
            }
            Object answer = sound.call();
            if (method.matches("put|upload")) {
                rotten.remove(key.toString());
            }
            return answer;
        };
        return rotten;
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
