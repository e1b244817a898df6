package clickledger.core.io;

/**
 * Everything that waits for the end of an upgrade, with the {@link FormatVersion} that brings it. A closed gate may refuse
 * a request or choose an encoding. It never chooses older rules.
 */
public enum FormatGate {
    ;

    private final int since;

    @SuppressWarnings("UnusedMethod") // Right after a release there are no gates.
    FormatGate(int since) {
        this.since = since;
    }

    public boolean isOpenAt(int formatVersion) {
        return formatVersion >= since;
    }
}
