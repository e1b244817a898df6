package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import java.io.IOException;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The operators' tokens, kept beside the configuration so that they can ask a node why it has no quorum after a restart.
 *
 * @param version of the table. They count only if the node has {@link SeenTokens seen} just that one last
 */
@Format(value = "tokens.seen-operators", since = 2)
record SeenOperators(long version, SortedMap<String, String> namesBySha256) {
    static final SeenOperators NONE = new SeenOperators(0, new TreeMap<>());

    private static final String FILE = "seen-operators";
    private static final int FORMAT = 1;

    static SeenOperators read(Disk config, SeenTokens seen) throws IOException {
        Optional<SeenOperators> saved = SmallFile.readUnlessDamaged(config, FILE, FORMAT, SeenOperators.class);
        return saved.filter(operators -> operators.version == seen.version()).orElse(NONE);
    }

    void write(Disk config) throws IOException {
        SmallFile.write(config, FILE, FORMAT, this);
    }
}
