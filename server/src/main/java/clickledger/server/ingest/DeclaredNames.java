package clickledger.server.ingest;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import clickledger.server.http.Call;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The unknown fields of which a sender has said that they change nothing, as a list with commas. Case doesn't matter, and a
 * space is an underscore. A question mark stands for what no such list can hold, so that every name can be declared.
 */
public final class DeclaredNames {
    public static final DeclaredNames NONE = new DeclaredNames(Set.of());

    static final Parameter PARAMETER = Parameter.optional(
            "ignore",
            "Unknown fields that change nothing, with commas between them. Any other but note makes its item invalid.");

    private static final Pattern UNWRITABLE = Pattern.compile("[,\\p{C}\\p{Z}&&[^ ]]|^ | \\z|^\\z");

    private final Set<String> folded;

    private DeclaredNames(Set<String> folded) {
        this.folded = folded;
    }

    /** Throws {@link IllegalArgumentException} if it has a field that is read, which its sender would believe to be ignored. */
    public static DeclaredNames of(String list, Collection<String> readFields) {
        List<String> names = Stream.of(list.split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .toList();
        for (String name : names) {
            if (readFields.contains(name)) {
                throw new IllegalArgumentException(
                        name + " is always read, and can't be ignored; leave it out instead");
            }
        }
        return new DeclaredNames(names.stream().map(DeclaredNames::fold).collect(toUnmodifiableSet()));
    }

    static DeclaredNames of(Call call, FieldNames own) {
        String list = call.optionalText(PARAMETER.name());
        try {
            return list == null ? NONE : of(list, own.all());
        } catch (IllegalArgumentException e) {
            throw Problem.invalid(String.valueOf(e.getMessage()));
        }
    }

    /** The list that declares these names. It has no control characters. */
    public static String listOf(Collection<String> names) {
        return names.stream().map(DeclaredNames::spell).collect(joining(","));
    }

    boolean has(String name) {
        return !folded.isEmpty() && (folded.contains(name) || folded.contains(fold(name)));
    }

    private static String spell(String name) {
        return UNWRITABLE.matcher(name).replaceAll("?");
    }

    private static String fold(String name) {
        return spell(name).replace(' ', '_').toLowerCase(Locale.ROOT);
    }
}
