package clickledger.core.model;

/** What a click shard decided about one attempt or verdict. The codes are sent and stored, and never change. */
public enum ItemStatus {
    ACCEPTED(0),
    DUPLICATE(1),
    TOO_OLD(2),
    IN_FUTURE(3),
    /** A stored verdict whose click, or whose void, is not known yet. */
    PENDING(4),
    /** Not stored, because the cluster time lags and has yet to reach it. */
    EARLY(15);

    private final byte code;

    ItemStatus(int code) {
        this.code = (byte) code;
    }

    public byte code() {
        return code;
    }

    public static ItemStatus of(int code) {
        return switch (code) {
            case 0 -> ACCEPTED;
            case 1 -> DUPLICATE;
            case 2 -> TOO_OLD;
            case 3 -> IN_FUTURE;
            case 4 -> PENDING;
            case 15 -> EARLY;
            default -> throw new IllegalArgumentException("unknown item status " + code);
        };
    }
}
