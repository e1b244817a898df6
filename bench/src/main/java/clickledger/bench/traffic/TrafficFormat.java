package clickledger.bench.traffic;

/** How click ids, times and sources are spelled. */
public record TrafficFormat(Ids ids, Times times, Sources sources) {
    public static final TrafficFormat DEFAULT = new TrafficFormat(Ids.UUID, Times.EPOCH, Sources.SHORT);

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

    public enum Sources {
        /** A thousand, such as {@code pub-17}. */
        SHORT,
        /** A hundred thousand, of 64 characters. */
        LONG
    }
}
