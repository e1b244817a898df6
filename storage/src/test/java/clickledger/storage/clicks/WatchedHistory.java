package clickledger.storage.clicks;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.Seeker;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.storage.ids.SegmentedIdIndex;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;

/** The real id index, with a count of what the steps of searches read. */
final class WatchedHistory {
    final IdIndex.Factory factory = watched(IdIndex.Factory.class, SegmentedIdIndex.factory(64 << 20, 8 << 20));
    long steps;
    long attemptsRead;

    /** Searches of any kind, whole or a step. */
    long searches;

    /** The rows of the archive whose id was read. */
    long idsRead;

    Runnable beforeStep = () -> {};
    Runnable beforeIdRead = () -> {};

    private record Counting(Seeker seeker, String clickId, long fromMs, long toMs, Runnable count) implements Seeker {
        @Override
        public void take(StoredAttempt attempt) {
            count.run();
            seeker.take(attempt);
        }

        @Override
        public boolean isDone() {
            return seeker.isDone();
        }
    }

    private <T> T watched(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    searches += method.getName().matches("sweep.*|backfillsStep|backfilledAmong|nearStored") ? 1 : 0;
                    if (method.getName().endsWith("Step")) {
                        steps++;
                        beforeStep.run();
                        arguments[0] = ((List<?>) arguments[0])
                                .stream()
                                        .map(seeker -> counting((Seeker) seeker))
                                        .toList();
                    }
                    if (method.getName().matches("idAt|attemptAt")) {
                        idsRead++;
                        beforeIdRead.run();
                    }
                    if (type == IdIndex.Factory.class && method.getName().equals("open")) {
                        arguments[2] = watched(ArchivedRows.class, (ArchivedRows) arguments[2]);
                    }
                    try {
                        Object result = method.invoke(real, arguments);
                        return switch (result) {
                            case IdIndex index -> watched(IdIndex.class, index);
                            case IdHistory history -> watched(IdHistory.class, history);
                            case ArchivedRows.Reader reader -> watched(ArchivedRows.Reader.class, reader);
                            case null, default -> result;
                        };
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private Seeker counting(Seeker seeker) {
        return new Counting(seeker, seeker.clickId(), seeker.fromMs(), seeker.toMs(), () -> attemptsRead++);
    }
}
