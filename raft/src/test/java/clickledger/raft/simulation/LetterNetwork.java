package clickledger.raft.simulation;

import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.rig.Letter;
import clickledger.raft.simulation.Simulation.Host;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** Carries letters. In a storm it loses, delays and repeats them. A link that is cut loses them, or keeps them for later. */
final class LetterNetwork {
    private static final int LATEST_TICKS = 80;

    private record Posted(int due, long number, Parcel parcel) {}

    private record Parcel(MemberId from, MemberId to, Object content, Runnable arrival) {}

    private final Simulation world;
    private final PriorityQueue<Posted> posted =
            new PriorityQueue<>(Comparator.comparingInt(Posted::due).thenComparingLong(Posted::number));
    private final int[][] cutUntil;
    private final boolean cutsKeepLetters;
    private final List<Class<?>> laggards;
    private final Map<MemberId, Map<Class<?>, Letter>> latest = new HashMap<>();
    private long letters;

    LetterNetwork(Simulation world) {
        this.world = world;
        cutUntil = new int[world.hosts.size()][world.hosts.size()];
        cutsKeepLetters = world.random.nextInt(3) == 0;
        // A race often needs some kinds of message to be late while the others are prompt.
        laggards = Stream.of(Message.class.getPermittedSubclasses())
                .filter(_ -> world.chance(0.15))
                .toList();
    }

    /** Cuts one direction, or with a tick that has passed mends it. */
    void cut(Host from, Host to, int until) {
        cutUntil[place(from.id())][place(to.id())] = until;
    }

    void isolate(Host host, int until) {
        for (Host other : world.hosts) {
            cut(host, other, until);
            cut(other, host, until);
        }
    }

    /** Mends all links, and drops what is on its way. */
    void reset() {
        world.hosts.forEach(host -> isolate(host, 0));
        posted.clear();
    }

    void post(Letter letter) {
        if (world.faults.isStormy()) {
            latest.computeIfAbsent(letter.to(), _ -> new LinkedHashMap<>())
                    .put(letter.message().getClass(), letter);
        }
        send(wrap(letter), laggards.contains(letter.message().getClass()));
    }

    /** Likewise, what is no letter. */
    void carry(Host from, Host to, Object content, Runnable arrival) {
        send(new Parcel(from.id(), to.id(), List.of(from.id(), to.id(), content), arrival), false);
    }

    private Parcel wrap(Letter letter) {
        return new Parcel(
                letter.from(),
                letter.to(),
                letter,
                () -> world.host(letter.to()).machine.receive(letter));
    }

    private void send(Parcel letter, boolean lags) {
        if (!world.faults.isStormy()) {
            post(letter, world.now);
            return;
        }
        Weather weather = world.weather;
        if (lags && world.chance(0.7)) {
            post(letter, world.now + world.random.nextInt(3 * weather.tuning().electionTicks()));
            return;
        }
        if (!world.chance(weather.loss())) {
            post(letter, world.now + delay(world.chance(weather.lateness())));
        }
        while (world.chance(weather.repeats())) {
            post(letter, world.now + delay(world.random.nextBoolean()));
        }
    }

    /** Brings a host the latest letter of some kinds once more, however old that is. */
    void echo(Host host) {
        latest.getOrDefault(host.id(), Map.of()).values().stream()
                .filter(_ -> world.random.nextBoolean())
                .forEach(letter -> post(wrap(letter), world.now));
    }

    void deliver() {
        for (int count = 0; !posted.isEmpty() && posted.peek().due() <= world.now; count++) {
            if (count > 100_000) {
                throw new AssertionError("members answer each other without end: "
                        + posted.peek().parcel().content());
            }
            Parcel letter = posted.remove().parcel();
            Host to = world.host(letter.to());
            int mended = cutUntil[place(letter.from())][place(letter.to())];
            if (world.now < mended) {
                if (cutsKeepLetters) {
                    post(letter, mended);
                }
            } else if (world.now < to.pausedUntil) {
                post(letter, to.pausedUntil);
            } else {
                world.note(letter.content());
                letter.arrival().run();
                world.faults.springAmbush();
            }
        }
    }

    private int delay(boolean late) {
        return world.random.nextInt(1 + (late ? world.random.nextInt(LATEST_TICKS) : world.weather.delayTicks()));
    }

    private void post(Parcel letter, int due) {
        posted.add(new Posted(due, letters++, letter));
    }

    private static int place(MemberId member) {
        return (int) member.incarnation();
    }
}
