package clickledger.core.io;

/**
 * Everything that waits for the end of an upgrade, with the {@link FormatVersion} that brings it. A closed gate may refuse
 * a request or choose an encoding. It never chooses older rules.
 */
public enum FormatGate {
// Consensus

// A replica's life

// The nodes and their shards

// Verdicts and rules

// Sealing and comparing replicas

// Files, backups and tokens
;

    private final int since;

    @SuppressWarnings("UnusedMethod") // A release may have no gate.
    FormatGate(int since) {
        this.since = since;
    }

    public boolean isOpenAt(int formatVersion) {
        return formatVersion >= since;
    }
}
