package clickledger.raft;

/** What a command carries. Raft never looks inside, so its host may keep the bytes in memory or on disk. */
public interface Payload {
    int sizeBytes();
}
