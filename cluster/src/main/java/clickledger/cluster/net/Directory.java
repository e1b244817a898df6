package clickledger.cluster.net;

import clickledger.cluster.config.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The cluster's members, as this node last learned them. */
public final class Directory {
    private final Map<Integer, Member> everKnown = new ConcurrentHashMap<>();
    private volatile List<Member> members = List.of();

    public Directory(List<Member> members) {
        update(members);
    }

    public void update(List<Member> current) {
        current.forEach(member -> everKnown.put(member.id(), member));
        members = List.copyOf(current);
    }

    public List<Member> members() {
        return members;
    }

    public Optional<Member> find(int node) {
        return members.stream().filter(member -> member.id() == node).findFirst();
    }

    Member lastKnown(int node) {
        return Objects.requireNonNull(everKnown.get(node));
    }
}
