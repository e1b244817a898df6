package clickledger.core.model;

import java.util.List;

/** What a click shard decided about one attempt or verdict. The codes count up from 0, are sent and stored, and never change. */
public enum ItemStatus {
    ACCEPTED(0),
    DUPLICATE(1),
    TOO_OLD(2),
    IN_FUTURE(3),
    /** A stored verdict whose click, or whose void, is not known yet. */
    PENDING(4),
    /** A stored void that has no effect, since its key was retracted. */
    RETRACTED(5),
    /** A duplicate of a void that has found no click, or of a retraction that has found no void. */
    UNMATCHED(6),
    /** A void that is stored but rejected, since its key belongs to a void with another event time. */
    OTHER_TIME(7),
    /** The same for another advertiser. */
    OTHER_ADVERTISER(8),
    /**
     * A void that is stored but rejected, since two clicks are equally near, or is not stored, since a restore has cost it its click. Or
     * a row of a lost history that is not stored, since its click is unclear.
     */
    AMBIGUOUS(9),
    /** A retraction that is not stored, since it was to be only if it found its void. */
    NO_VOID(10),
    /** A void that is not stored, since it would wait, and its click id has as many waiting as it may. */
    TOO_MANY_WAITING(11),
    /** Not stored, because the cluster time lags and has yet to reach it. */
    EARLY(12);

    private static final List<ItemStatus> BY_CODE = List.of(values());

    private final byte code;

    ItemStatus(int code) {
        this.code = (byte) code;
    }

    public byte code() {
        return code;
    }

    /** Whether it is of a void that is stored but rejected, and so holds no key. */
    public boolean isRejectedVoid() {
        return this == OTHER_TIME || this == OTHER_ADVERTISER || this == AMBIGUOUS;
    }

    public static ItemStatus of(int code) {
        if (code < 0 || code >= BY_CODE.size()) {
            throw new IllegalArgumentException("unknown item status " + code);
        }
        return BY_CODE.get(code);
    }
}
