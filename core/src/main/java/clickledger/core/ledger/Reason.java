package clickledger.core.ledger;

import java.util.Locale;

/** Why a window was revised. Within a publish and a billing period, a window's entries come in this order. */
public enum Reason {
    ON_TIME(0),
    LATE(1),
    FRAUD(2),
    REINSTATED(3),
    RECOUNT(4);

    private final int code;

    Reason(int code) {
        this.code = code;
    }

    /** The number that is stored and hashed. */
    public int code() {
        return code;
    }

    public static Reason ofCode(int code) {
        return switch (code) {
            case 0 -> ON_TIME;
            case 1 -> LATE;
            case 2 -> FRAUD;
            case 3 -> REINSTATED;
            case 4 -> RECOUNT;
            default -> throw new IllegalArgumentException("unknown reason code " + code);
        };
    }

    /** The name in the API, such as {@code on_time}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
