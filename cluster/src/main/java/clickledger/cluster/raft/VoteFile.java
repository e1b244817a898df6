package clickledger.cluster.raft;

import clickledger.cluster.identity.Mark;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Properties;

/** A member's term and vote, in Ratis's format, which has no checksum. Release 0.1.0 could leave it empty on a full disk. */
record VoteFile(Path path) {
    private static final String NOBODY = "n0-0";

    boolean exists() {
        return Files.exists(path);
    }

    /** The {@linkplain Mark#ballot ballot}, or nothing if the file is missing or makes no sense. */
    OptionalLong read() throws IOException {
        if (!exists()) {
            return OptionalLong.empty();
        }
        Properties vote = new Properties();
        try (Reader reader = Files.newBufferedReader(path, StandardCharsets.ISO_8859_1)) {
            vote.load(reader);
            String votedFor = vote.getProperty("votedFor", "?");
            long term = Long.parseLong(vote.getProperty("term", ""));
            return votedFor.matches("(n\\d+-[0-9a-f]+)?")
                    ? OptionalLong.of(Mark.ballot(term, !votedFor.isEmpty()))
                    : OptionalLong.empty();
        } catch (IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }

    /** Records a vote for nobody, which keeps whatever promise was made in that term. Gives the ballot. */
    long abstain(long term) throws IOException {
        return write(term, NOBODY);
    }

    /** Gives the ballot. {@code votedFor} is empty if it has not voted. */
    long write(long term, String votedFor) throws IOException {
        Durable.replace(path, ("term=" + term + "\nvotedFor=" + votedFor + "\n").getBytes(StandardCharsets.US_ASCII));
        return Mark.ballot(term, !votedFor.isEmpty());
    }
}
