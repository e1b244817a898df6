package clickledger.raft.search;

import clickledger.raft.MemberId;
import java.util.List;

/**
 * One small case. Members are letters from A. It begins when A has been elected in term 1 and the founders have its first
 * entry, or with empty logs if {@code features} has {@link Feature#FIRST_ELECTION}.
 *
 * @param voters the founders, and then the voters after each change that a leader may begin
 * @param candidates those whose timers may run out
 * @param crashing those that may crash, any number of times
 * @param slow those that may have up to {@link #UNSYNCED_WRITES} writes unsynced; the others sync after each step
 * @param commands how many a log may hold
 * @param reads how many each member may take as a leader
 */
record Bounds(
        List<String> voters,
        int terms,
        String candidates,
        String crashing,
        String slow,
        int commands,
        int reads,
        List<Feature> features) {
    static final int UNSYNCED_WRITES = 2;

    enum Feature {
        FIRST_ELECTION,
        TRANSFERS,
        CHECKPOINTS
    }

    /** Reads a line such as {@code ABC>ABD 2 BC B B 1 0 TRANSFERS}, in which a dash names nobody. */
    static Bounds parse(String line) {
        List<String> words = List.of(line.split(" "));
        return new Bounds(
                List.of(words.get(0).split(">")),
                Integer.parseInt(words.get(1)),
                words.get(2),
                words.get(3),
                words.get(4),
                Integer.parseInt(words.get(5)),
                Integer.parseInt(words.get(6)),
                words.stream().skip(7).map(Feature::valueOf).toList());
    }

    List<MemberId> members() {
        return ids(String.join("", voters)).stream().distinct().toList();
    }

    static List<MemberId> ids(String letters) {
        return letters.chars()
                .filter(Character::isLetter)
                .mapToObj(letter -> new MemberId(letter - 'A' + 1, 0))
                .toList();
    }
}
