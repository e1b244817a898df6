package clickledger.bench.rig;

/**
 * What happens to the packets that go one way between two places.
 *
 * @param nsPerByte 0 without a cap
 */
record LinkQuality(long delayNs, double lossShare, double nsPerByte) {
    static final LinkQuality PERFECT = new LinkQuality(0, 0, 0);

    static LinkQuality ofRoundTrip(double ms) {
        return new LinkQuality(Math.round(ms * 1e6 / 2), 0, 0);
    }

    static LinkQuality losing(double share) {
        return new LinkQuality(0, share, 0);
    }

    static LinkQuality cappedAt(double mbitPerSecond) {
        return new LinkQuality(0, 0, Byte.SIZE * 1e3 / mbitPerSecond);
    }

    LinkQuality and(LinkQuality other) {
        return new LinkQuality(
                delayNs + other.delayNs,
                1 - (1 - lossShare) * (1 - other.lossShare),
                Math.max(nsPerByte, other.nsPerByte));
    }
}
