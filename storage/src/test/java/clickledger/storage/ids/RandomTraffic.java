package clickledger.storage.ids;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Seeded attempts of every shape: new ids, exact retries, changed retries, and event times on the borders. */
final class RandomTraffic {
    private static final long[] BORDER_AGES_MS = {
        ClickRules.MAX_AGE_MS, ClickRules.MAX_AGE_MS + 1, -ClickRules.MAX_AHEAD_MS, -ClickRules.MAX_AHEAD_MS - 1
    };

    private final Random random;
    private final List<Attempt> sent = new ArrayList<>();

    RandomTraffic(Random random) {
        this.random = random;
    }

    List<Attempt> batch(int size, long nowMs) {
        for (int i = 0; i < size; i++) {
            int kind = sent.isEmpty() ? 9 : random.nextInt(10);
            sent.add(kind == 0 ? earlier() : attempt(kind <= 2 ? earlier().clickId() : newId(), nowMs));
        }
        return List.copyOf(sent.subList(sent.size() - size, sent.size()));
    }

    /** Recent attempts are the likeliest, but any may come. */
    Attempt earlier() {
        int reach = (int) Math.min(sent.size(), 1L << random.nextInt(20));
        return sent.get(sent.size() - 1 - random.nextInt(reach));
    }

    FraudVerdict verdict() {
        Attempt target = earlier();
        return new FraudVerdict(
                "v-" + random.nextInt(),
                target.clickId(),
                random.nextBoolean() ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT,
                random.nextBoolean() ? null : "färm".repeat(random.nextInt(40)),
                random.nextBoolean() ? null : target.eventTimeMs(),
                "admin");
    }

    private Attempt attempt(String id, long nowMs) {
        long ageMs = random.nextInt(8) == 0 ? BORDER_AGES_MS[random.nextInt(4)] : random.nextInt(100_000);
        String source = switch (random.nextInt(8)) {
            case 0 -> null;
            case 1 -> "";
            case 2 -> "日本".repeat(random.nextInt(60)) + random.nextInt();
            default -> "pub-" + random.nextInt(50);
        };
        long advertiserId = 1 + (random.nextLong() >>> (2 + random.nextInt(62)));
        return new Attempt(id, advertiserId, 1 + random.nextInt(3), nowMs - ageMs, random.nextLong(1L << 39), source);
    }

    private String newId() {
        return switch (random.nextInt(4)) {
            case 0 -> Integer.toString(sent.size());
            case 1 -> "x".repeat(random.nextInt(120)) + sent.size();
            default -> new UUID(random.nextLong(), random.nextLong()).toString();
        };
    }
}
