package clickledger.raft.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Voters;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Tells a member's states apart by all the fields that can be reached from it, those that lambdas have captured too. A field
 * that the core gains is thus included unasked.
 */
final class Fingerprint {
    /** Each says only when something happens, or how often it has. The search lets everything happen at any time. */
    private static final Set<String> IGNORED = Set.of(
            "MemberHost.world",
            "MemberHost.latestLead",
            "MemberHost.wantedCheckpoint",
            "MemberDisk.syncedWrites",
            "Raft.timer",
            "Following.leader",
            "Follower.silentTicks",
            "MemberOutput.syncedWrites");

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = Stream.of(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .filter(field -> !IGNORED.contains(type.getSimpleName() + "." + field.getName()))
                    .toList();
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    private final IdentityHashMap<Object, Integer> visited = new IdentityHashMap<>();
    private final long syncedWrites;

    private Fingerprint(long syncedWrites) {
        this.syncedWrites = syncedWrites;
    }

    /** @param syncedWrites is taken from every count of writes, since only their differences matter */
    static UUID of(Object state, long syncedWrites) {
        StringBuilder text = new StringBuilder();
        new Fingerprint(syncedWrites).describe(state, text);
        return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8));
    }

    private void describe(Object value, StringBuilder text) {
        switch (value) {
            case null -> text.append('-');
            case Number _, Boolean _, MemberId _, Voters _, Entry _, Message _ -> text.append(value);
            case Map<?, ?> map -> describe(map.values(), text);
            case Collection<?> elements -> elements.forEach(element -> describe(element, text));
            case Record _ -> describeFields(value, text);
            default -> {
                Integer number = value.getClass().isHidden() ? null : visited.putIfAbsent(value, visited.size());
                if (number == null) {
                    describeFields(value, text);
                } else {
                    text.append('@').append(number);
                }
            }
        }
        text.append(';');
    }

    private void describeFields(Object owner, StringBuilder text) {
        text.append(owner.getClass().getName().hashCode()).append('(');
        for (Field field : FIELDS.get(owner.getClass())) {
            Object value = read(field, owner);
            if (field.getName().equals("writes")) {
                describe((Long) value - syncedWrites, text);
            } else if (field.getName().equals("held")) {
                describeAsSet((Collection<?>) value, text);
            } else {
                describe(value, text);
            }
        }
    }

    /** Each action has the count of writes that it waits for. One that sends the same answer again adds nothing. */
    private void describeAsSet(Collection<?> actions, StringBuilder text) {
        Set<String> distinct = new TreeSet<>();
        for (Object action : actions) {
            StringBuilder one = new StringBuilder();
            describe(action, one);
            distinct.add(one.toString());
        }
        text.append(distinct);
    }

    private static Object read(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }
}
