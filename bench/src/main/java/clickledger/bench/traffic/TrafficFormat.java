package clickledger.bench.traffic;

/** How ids and times are spelled. */
public record TrafficFormat(Ids ids, Times times) {
    public static final TrafficFormat DEFAULT = new TrafficFormat(Ids.UUID, Times.EPOCH);

    public enum Ids {
        /** A random UUID of 36 characters. */
        UUID,
        /** 128 characters: a fixed prefix and 64 random hexadecimal digits. */
        LONG,
        /** The seed and a counter, such as {@code 1-4711}. */
        SEQUENTIAL
    }

    public enum Times {
        EPOCH,
        RFC3339
    }
}
