package clickledger.recount;

import java.util.ArrayList;
import java.util.List;

/**
 * What one recount may use. Less memory or disk means fewer threads and more ranges of ids, never another result.
 *
 * @param reserveBytes the free space that the disk keeps for sealing
 * @param rangeBytes the memory that the work on one range of ids is planned for
 */
public record Limits(int threads, long memoryBytes, long spillBytes, long rangeBytes, long reserveBytes, Plan plan) {
    /** Work that can begin again from nothing. */
    public interface Work<T, E extends Exception> {
        T within(Limits limits) throws E;
    }

    private static final long BYTES_A_THREAD = 128L << 20;
    private static final long ROWS_A_THREAD = 100_000;
    private static final int SERIAL_RANGES = 3;

    /** What a gathered row takes while it is sorted and joined. */
    private static final int BYTES_PER_HISTORY_ROW = 400;

    /** What a suspect takes until it is judged: two gathered rows and what is found of them. */
    private static final int BYTES_PER_SUSPECT = 400;

    public Limits(int threads, long memoryBytes, long spillBytes, long rangeBytes) {
        this(threads, memoryBytes, spillBytes, rangeBytes, 0, Plan.USUAL);
    }

    public Limits(int threads, long memoryBytes, long spillBytes) {
        this(
                Math.clamp(memoryBytes / BYTES_A_THREAD, 1, threads),
                Math.max(BYTES_A_THREAD, memoryBytes),
                spillBytes,
                Math.max(BYTES_A_THREAD, memoryBytes) * 3 / 4);
    }

    /** With so many threads, if that is more and the memory allows it. */
    public Limits withThreadsUpTo(int wanted) {
        int most = Math.clamp(memoryBytes / BYTES_A_THREAD, threads, Math.max(threads, wanted));
        return new Limits(most, memoryBytes, spillBytes, rangeBytes, reserveBytes, plan);
    }

    /** With no more threads than so many rows can keep busy. Others would only be waited for. */
    public Limits forRows(long rows) {
        return new Limits(
                Math.clamp(rows / ROWS_A_THREAD, 1, threads), memoryBytes, spillBytes, rangeBytes, reserveBytes, plan);
    }

    /** The share of each of so many databases that work side by side. */
    public Limits sharedBy(int databases) {
        return new Limits(
                Math.max(1, threads / databases),
                memoryBytes / databases,
                spillBytes / databases,
                rangeBytes / databases,
                reserveBytes,
                plan);
    }

    /** The memory with which so many threads all get work. */
    public static long memoryFor(int threads) {
        return threads * BYTES_A_THREAD;
    }

    public Limits withReserve(long bytes) {
        return new Limits(threads, memoryBytes, spillBytes, rangeBytes, bytes, plan);
    }

    public Limits withPlan(Plan other) {
        return new Limits(threads, memoryBytes, spillBytes, rangeBytes, reserveBytes, other);
    }

    /** These limits, and those to try if DuckDB fails. */
    List<Limits> alternatives() {
        return List.of(
                this,
                withPlan(Plan.PLAIN),
                new Limits(1, memoryBytes, spillBytes, rangeBytes / SERIAL_RANGES, reserveBytes, Plan.SERIAL));
    }

    /** Each of the {@link #alternatives} is tried twice, since a failure may be chance. After the last comes the first again. */
    public Limits afterFailures(int failures) {
        return alternatives().get(failures / 2 % alternatives().size());
    }

    /** Does the work by each of the {@link #alternatives} in turn, until DuckDB doesn't fail it. Otherwise it throws the first failure. */
    public <T, E extends Exception> T byAnyPlan(Work<T, E> work) throws E {
        List<EngineException> failures = new ArrayList<>();
        for (Limits alternative : alternatives()) {
            try {
                return work.within(alternative);
            } catch (EngineException failure) {
                failures.add(failure);
            }
        }
        failures.stream().skip(1).forEach(failures.getFirst()::addSuppressed);
        throw failures.getFirst();
    }

    /** Spilling leaves the disk above its reserve if it can, and always leaves most of it to the logs and the ledger. */
    Limits withFreeDisk(long freeBytes) {
        long roomBytes = Math.max((freeBytes - reserveBytes) / 2, freeBytes / 4);
        return new Limits(threads, memoryBytes, Math.min(spillBytes, roomBytes), rangeBytes, reserveBytes, plan);
    }

    /** Into how many parts the suspects must be divided, for the rows of each to fit in the spill and in the memory that judging leaves. */
    long passesOver(long suspects) {
        return Math.ceilDiv(suspects * BYTES_PER_SUSPECT, rangeBytes / 3 + spillBytes);
    }

    long rangesOfHashes(long rows) {
        return Math.ceilDiv(rows * SeenHashes.BYTES_PER_HASH, rangeBytes);
    }

    long rangesOfHistory(long rows) {
        return Math.ceilDiv(rows * BYTES_PER_HISTORY_ROW, rangeBytes);
    }
}
