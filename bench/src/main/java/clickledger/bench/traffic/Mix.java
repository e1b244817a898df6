package clickledger.bench.traffic;

import java.time.Duration;

/**
 * What traffic is made of. Shares are from 0 to 1.
 *
 * @param viral the viral ad's share of the clicks
 * @param huge the huge advertiser's share of the clicks
 * @param voided the share of clicks that get a void
 */
public record Mix(double viral, double huge, double voided, Late late, Retries retries, Idle idle) {
    public static final Mix LANTERNFIELD = new Mix(
            0.40,
            0,
            0.01,
            new Late(0.05, Duration.ofMinutes(2), Duration.ofHours(6)),
            new Retries(0.03, 0.1),
            Idle.NONE);

    /** This share of the clicks is delayed, evenly between the two bounds. */
    public record Late(double share, Duration least, Duration most) {
        /** With the oldest retry and a slow run, an attempt must still be younger than 24 h. */
        public static final Duration LIMIT = Duration.ofHours(11);

        public Late {
            requireShare("late", share);
            if (least.compareTo(most) > 0) {
                throw new IllegalArgumentException("lateness must be at least " + least.toMinutes() + " min");
            }
        }
    }

    /** This share of the attempts repeats a click: within 5 s, or, for {@code oldShare} of them, within 12 h. */
    public record Retries(double share, double oldShare) {
        public Retries {
            requireShare("old retry", oldShare);
            if (!(share >= 0 && share <= 0.95)) {
                throw new IllegalArgumentException("the retry share must be from 0 to 0.95");
            }
        }
    }

    public Mix {
        requireShare("viral", viral);
        requireShare("huge advertiser's", huge);
        requireShare("viral plus the huge advertiser's", viral + huge);
        requireShare("voided", voided);
    }

    public Mix withViral(double share) {
        return new Mix(share, huge, voided, late, retries, idle);
    }

    public Mix withVoided(double share) {
        return new Mix(viral, huge, share, late, retries, idle);
    }

    public Mix with(Late other) {
        return new Mix(viral, huge, voided, other, retries, idle);
    }

    public Mix with(Retries other) {
        return new Mix(viral, huge, voided, late, other, idle);
    }

    public Mix with(Idle other) {
        return new Mix(viral, huge, voided, late, retries, other);
    }

    private static void requireShare(String name, double share) {
        if (!(share >= 0 && share <= 1)) {
            throw new IllegalArgumentException("the " + name + " share must be from 0 to 1, not " + share);
        }
    }
}
