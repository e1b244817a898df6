package clickledger.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** One part's stream of chance. It follows from the seed and the part's name alone, so no other part's draws shift it. */
public final class PartDice implements RandomGenerator {
    private final SplittableRandom random;

    PartDice(long seed, String part) {
        random = new SplittableRandom(
                UUID.nameUUIDFromBytes((seed + " " + part).getBytes(UTF_8)).getMostSignificantBits());
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public boolean chance(double probability) {
        return nextDouble() < probability;
    }

    public <T> T pick(List<T> from) {
        return from.get(nextInt(from.size()));
    }

    /** A stream for something that has no name, such as each new disk. */
    public SplittableRandom split() {
        return random.split();
    }
}
