package clickledger.core.clicks;

/**
 * Where the leader has an entry end batches and the segment, besides the batch that a tick ends.
 *
 * @param batchEnds rising places among the entry's rows, before each of which a batch ends. Each is a multiple of {@link
 *     #STEP}
 * @param rolls whether the batch and the segment end after the entry, and a checkpoint is taken
 * @param inferred the entry comes from a log of 0.2.0, which names neither. Its batches end by their size, and the
 *     entries after it tell whether its segment did
 */
record Boundaries(int[] batchEnds, boolean rolls, boolean inferred) {
    /** Attempts are applied in runs, whose length must divide this. */
    static final int STEP = 4096;

    static final Boundaries NONE = new Boundaries(new int[0], false, false);
}
