package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.retractionOf;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.ItemStatus;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A click shard loses runs of verdict histories that no other replica has. The property test loses random ones. */
class LostHistoriesTest {
    private final LoneShard shard = LoneShard.onManualClock();

    @Test
    void aVoidIsStillRetractedAfterItsClickHasLeftTheIndex() {
        shard.store(click("ancient", START_MS));
        long clickMs = START_MS + 200 * DAY_MS;
        moveTo(clickMs);
        shard.store(click("c", clickMs));
        moveTo(clickMs + 59 * DAY_MS);
        shard.store(voidOf("v", "c", clickMs), voidOf("v", "unknown", null));
        moveTo(clickMs + 70 * DAY_MS);

        assertThat(shard.loseHistories(_ -> true)).isNotEmpty();

        assertThat(shard.files().list()).noneMatch(name -> name.endsWith(".scratch"));
        assertThat(shard.store(voidOf("v", "unknown", null), retractionOf("v", "c")))
                .containsExactly(ItemStatus.UNMATCHED, ItemStatus.ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    /** The folder gains a thousand files a day, for ever. Only a lost manifest is worth a list of them. */
    @Test
    void theyAreMadeAgainWithNoListOfTheFolder() {
        shard.store(click("c", START_MS));
        shard.store(voidOf("v", "c", null));
        moveTo(START_MS + 3 * DAY_MS);
        List<FileRef> gone = shard.checkpoint.files().stream()
                .filter(file -> file.name().startsWith("histories-"))
                .toList();
        assertThat(gone).isNotEmpty();
        FileStore unlisted = (FileStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileStore.class}, (_, method, arguments) -> {
                    assertThat(method.getName()).isNotEqualTo("list");
                    return method.invoke(shard.files(), arguments);
                });

        assertThat(shard.restore(gone, unlisted).files())
                .allMatch(file -> shard.files().exists(file.name()));
    }

    @Test
    void aRetractionThatMayHaveMissedIsNotToldThatItHas() {
        shard.store(click("c", START_MS));
        shard.store(voidOf("v", "c", null));
        moveTo(START_MS + DAY_MS);
        assertThat(shard.loseHistories(_ -> true)).isNotEmpty();
        StoreVerdicts ifFound = new StoreVerdicts(List.of(retractionOf("v", "c")), List.of(0));

        for (int tries = 0; tries < 2; tries++) {
            Stored answer = shard.call(ifFound);
            assertThat(answer.status(0)).isEqualTo(ItemStatus.UNMATCHED);
            assertThat(answer.mayHaveMissed(0)).isTrue();
        }

        assertThat(shard.netClicks()).isZero();
        assertThat(shard.store(retractionOf("v", "c"))).containsExactly(ItemStatus.ACCEPTED);
        assertThat(shard.call(ifFound).status(0)).isEqualTo(ItemStatus.DUPLICATE);
    }

    @Test
    void withoutTheArchiveNothingIsMadeUp() {
        shard.store(click("c", START_MS));
        shard.store(voidOf("v", "c", null));
        moveTo(START_MS + DAY_MS);
        List<FileRef> lost = shard.checkpoint.files().stream()
                .filter(file ->
                        file.name().startsWith("histories-") || file.name().startsWith("verdicts-"))
                .toList();

        assertThat(shard.restore(lost)).isSameAs(shard.checkpoint);
    }

    private void moveTo(long stampMs) {
        shard.advanceTo(stampMs);
        shard.settle();
    }
}
