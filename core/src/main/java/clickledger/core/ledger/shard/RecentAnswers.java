package clickledger.core.ledger.shard;

import clickledger.core.ledger.read.View;
import clickledger.core.replica.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest dashboard answers from the present view. The ads that most people watch are also the dearest to sum, and
 * their figures stand still between two publishes. Used on the loop.
 */
final class RecentAnswers {
    private static final int MAX_ANSWERS = 128;

    /** A day by minutes fits. */
    private static final int MAX_ROWS = 1500;

    /** Least recently used first. */
    private final SequencedMap<Request<?>, Slot> slots = new LinkedHashMap<>();

    private View.Moment moment = new View.Moment(0, 0);

    /** It is emptied, from any thread, if the answer turns out large or fails. */
    private static final class Slot {
        volatile @Nullable CompletableFuture<?> answer;
    }

    /** At once, since the answers take up to 25 MB and no further read may come. */
    void forgetUnlessOf(View view) {
        if (!view.moment(null).equals(moment)) {
            moment = view.moment(null);
            slots.clear();
        }
    }

    @SuppressWarnings("unchecked") // A slot holds the answer to its own request.
    <R> CompletableFuture<R> of(Request<R> request, Supplier<CompletableFuture<R>> read, ToIntFunction<R> rows) {
        Slot slot = slots.getOrDefault(request, new Slot());
        slots.putLast(request, slot);
        if (slots.size() > MAX_ANSWERS) {
            slots.pollFirstEntry();
        }
        CompletableFuture<?> known = slot.answer;
        if (known != null) {
            return (CompletableFuture<R>) known;
        }
        CompletableFuture<R> answer = read.get();
        slot.answer = answer;
        return answer.whenComplete((value, failure) -> {
            if (failure != null || rows.applyAsInt(value) > MAX_ROWS) {
                slot.answer = null;
            }
        });
    }
}
