package clickledger.cluster.log;

import java.util.ArrayList;
import java.util.List;

/**
 * Which start of a log wrote which of its records. Two copies of a log that went on separately differ here, even if they hold
 * equally many.
 *
 * @param forgottenCount how many records were written by runs that are no longer listed. Their marks are taken on trust,
 *     because a node that was away for very many restarts must not condemn an intact disk.
 * @param ends the last mark of each run that wrote something, the oldest first
 */
public record LogEpochs(long forgottenCount, List<Mark> ends) {
    public static final LogEpochs NONE = new LogEpochs(0, List.of());

    static final int MAX_LISTED = 1000;

    public LogEpochs {
        ends = List.copyOf(ends);
    }

    public Mark mark() {
        return ends.isEmpty() ? Mark.NONE : ends.getLast();
    }

    public boolean covers(Mark mark) {
        int place = placeOf(mark.run());
        return place < 0 ? mark.count() <= forgottenCount : mark.isWithin(ends.get(place));
    }

    /** As much as a node that holds this mark needs, to see that it is covered. */
    public LogEpochs since(Mark mark) {
        int place = placeOf(mark.run());
        return place < 0 ? this : new LogEpochs(0, ends.subList(place, ends.size()));
    }

    LogEpochs extendedTo(Mark mark) {
        if (mark.count() == mark().count()) {
            return this;
        }
        List<Mark> extended = new ArrayList<>(ends);
        if (!ends.isEmpty() && mark().run() == mark.run()) {
            extended.removeLast();
        }
        extended.add(mark);
        long forgotten = extended.size() > MAX_LISTED ? extended.removeFirst().count() : forgottenCount;
        return new LogEpochs(forgotten, extended);
    }

    private int placeOf(long run) {
        int place = ends.size() - 1;
        while (place >= 0 && ends.get(place).run() != run) {
            place--;
        }
        return place;
    }
}
