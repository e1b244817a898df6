package clickledger.raft.simulation;

import clickledger.raft.Log;
import clickledger.raft.Tuning;
import java.util.random.RandomGenerator;

/**
 * One schedule's mix of faults and work. Each kind is absent from many schedules, because rare states need some kinds to be
 * heavy while the others leave room. Rates are chances for each tick or message.
 *
 * @param haste the chance that the clock of a member that doesn't lead jumps by an election timeout
 * @param ambush the chance of a fault right after a step at which one would hurt most
 */
record Weather(
        Tuning tuning,
        int members,
        int founders,
        double loss,
        double lateness,
        double repeats,
        int delayTicks,
        int syncTicks,
        double haste,
        double faults,
        double ambush,
        double proposals,
        double reads,
        double changes,
        double transfers,
        double trims,
        double restores) {

    static Weather draw(RandomGenerator random) {
        int electionTicks = random.nextInt(8, 13);
        Tuning tuning = new Tuning(
                electionTicks,
                random.nextInt(3),
                electionTicks - 2,
                2 * electionTicks,
                random.nextInt(2, 8),
                oneOf(random, 1, 1, 3, 64) * (long) Log.ENTRY_BYTES,
                oneOf(random, 1, 2, 6, 64) * (long) Log.ENTRY_BYTES);
        int founders = oneOf(random, 1, 2, 3, 3, 3, 3, 4, 5, 5);
        return new Weather(
                tuning,
                Math.max(2, founders + random.nextInt(4)),
                founders,
                rate(random, 0.15),
                rate(random, 0.1),
                rate(random, 0.3),
                random.nextInt(3),
                oneOf(random, 0, 1, 2, 4, 8),
                rate(random, 0.5),
                0.01 + rate(random, 0.2),
                rate(random, 0.9),
                rate(random, 1),
                rate(random, 0.5),
                rate(random, 0.3),
                rate(random, 0.2),
                rate(random, 0.5),
                rate(random, 0.1));
    }

    private static double rate(RandomGenerator random, double most) {
        return most * oneOf(random, 0, 0, 1, 3, 10, 10) / 10;
    }

    private static int oneOf(RandomGenerator random, int... values) {
        return values[random.nextInt(values.length)];
    }
}
