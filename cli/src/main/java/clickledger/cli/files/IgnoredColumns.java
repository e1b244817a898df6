package clickledger.cli.files;

import clickledger.server.ingest.DeclaredNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns of one file that are not read, so that each is named once. */
final class IgnoredColumns {
    /** JSON may have other names in every row. */
    private static final int MAX_NAMED = 200;

    private final Set<String> seen = new HashSet<>();
    private final List<String> untold = new ArrayList<>();

    void add(String name) {
        if (seen.size() < MAX_NAMED && seen.add(name)) {
            untold.add(name);
        }
    }

    /** Of those that were added since the last call. */
    @Nullable
    String takeRemark() {
        if (untold.isEmpty()) {
            return null;
        }
        String names = DeclaredNames.listOf(untold).replace(",", ", ");
        untold.clear();
        return "ignoring " + names + (seen.size() == MAX_NAMED ? ", and any further columns" : "");
    }
}
