package clickledger.core.ledger.budgets;

import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.budgets.BudgetRequests.NotAccepted;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides which of some requests' changes count, as if they came one by one. It waits for the disk. */
final class ChangeJudge {
    /**
     * What becomes of one request.
     *
     * @param newestStampMs of the stored changes that its duplicates met, or 0
     * @param restsOnFresh whether one of its changes, or one that it repeats, has yet to get its stamp
     */
    record Judged(List<NotAccepted> notAccepted, long newestStampMs, boolean restsOnFresh) {
        BudgetRequests.Outcomes at(long stampMs) {
            return new BudgetRequests.Outcomes(notAccepted, restsOnFresh ? stampMs : newestStampMs);
        }
    }

    private record Key(Kind kind, long advertiserId, long id) implements Comparable<Key> {
        static Key of(BudgetChange change) {
            return new Key(change.kind(), change.advertiserId(), change.id());
        }

        @Override
        public int compareTo(Key other) {
            return KeyedCursor.compare(kind.stored, advertiserId, id, other.kind.stored, other.advertiserId, other.id);
        }
    }

    private final ChangeView view;
    private final long nowMs;
    private final Map<Key, BudgetChange> newest = new HashMap<>();
    private final Map<String, Zone> newZones = new TreeMap<>();
    private final List<BudgetChange> fresh = new ArrayList<>();
    private final List<Judged> judged = new ArrayList<>();

    ChangeJudge(ChangeView view, long nowMs, List<BudgetRequests.Store> requests) {
        this.view = view;
        this.nowMs = nowMs;
        List<List<BudgetChange>> asked =
                requests.stream().map(BudgetRequests.Store::unpack).toList();
        Map<Kind, ChangeCursor> cursors = new EnumMap<>(Kind.class);
        for (Key key :
                asked.stream().flatMap(List::stream).map(Key::of).sorted().toList()) {
            BudgetChange found = cursors.computeIfAbsent(key.kind(), kind -> view.open(kind, 0))
                    .newest(key.advertiserId(), key.id());
            if (found != null) {
                newest.put(key, found);
            }
        }
        for (int request = 0; request < requests.size(); request++) {
            judged.add(judge(requests.get(request).author(), asked.get(request)));
        }
    }

    /** In the order of the requests. */
    List<Judged> judged() {
        return judged;
    }

    /** Null if nothing is new. */
    ChangeBook.@Nullable Entry entry() {
        return fresh.isEmpty()
                ? null
                : new ChangeBook.Entry(
                        view.throughNumber() + 1, nowMs, List.copyOf(newZones.values()), BudgetChange.pack(fresh));
    }

    private Judged judge(String author, List<BudgetChange> changes) {
        List<NotAccepted> others = new ArrayList<>();
        long newestStampMs = 0;
        boolean restsOnFresh = false;
        for (int index = 0; index < changes.size(); index++) {
            BudgetChange change = changes.get(index);
            BudgetChange before = newest.get(Key.of(change));
            String conflict = conflict(before, change);
            if (conflict != null) {
                others.add(new NotAccepted(index, conflict));
            } else if (before != null && change.version() <= before.version()) {
                others.add(new NotAccepted(index, null));
                newestStampMs = Math.max(newestStampMs, before.stampMs());
                restsOnFresh |= before.stampMs() == 0;
            } else {
                // The stamp is for the entry to give. A first one of 0 stands for that too.
                fresh.add(change.entered(
                        0,
                        before == null ? 0 : before.firstStampMs(),
                        before == null ? 0 : before.firstStampMs(),
                        author));
                newest.put(Key.of(change), change.entered(0, 0, fresh.getLast().firstStampMs(), author));
                restsOnFresh = true;
            }
        }
        return new Judged(others, newestStampMs, restsOnFresh);
    }

    private @Nullable String conflict(@Nullable BudgetChange before, BudgetChange change) {
        if (before != null && change.version() <= before.version()) {
            return change.version() < before.version() || change.setting().equals(before.setting())
                    ? null
                    : "version " + change.version()
                            + " was sent before with other content; a change needs a higher version";
        }
        if (!(change.setting() instanceof BudgetChange.Limits limits)) {
            return null;
        }
        if (before != null && !limits.zone().equals(before.limits().zone())) {
            return "the campaign's zone is " + before.limits().zone()
                    + ", and can't change; another zone needs a new campaign_id";
        }
        try {
            if (!view.calendars().containsKey(limits.zone())) {
                newZones.computeIfAbsent(limits.zone(), name -> Zone.of(name, nowMs));
            }
            return null;
        } catch (DateTimeException _) {
            return "the leader's time zone data lacks " + limits.zone();
        }
    }
}
