package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.KeyTransfer;
import clickledger.recount.ShardShare;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Checks that a seal's click shards cover every click id at every stamp exactly once. */
final class CoverCheck {
    private CoverCheck() {}

    /** It plays the hand-overs through from the even shares with which a cluster begins, and so finds the history that each shard must state. */
    static void run(SealedPeriod seal) {
        int firstShards = seal.clickShards().size() - seal.handOvers().size();
        require(firstShards > 0);
        List<List<KeyTransfer>> histories = new ArrayList<>(Collections.nCopies(firstShards, List.of()));
        for (KeyTransfer next : seal.handOvers()) {
            require(next.child() == histories.size() && next.parent() >= 0 && next.parent() < next.child());
            List<KeyTransfer> before = histories.get(next.parent());
            require(new ShardShare(next.parent(), firstShards, before)
                            .lastKeys()
                            .equals(new ShardShare.Keys(next.fromKey(), next.endKey()))
                    && next.fromKey() < next.borderKey()
                    && next.borderKey() < next.endKey()
                    && before.stream()
                            .allMatch(earlier ->
                                    earlier.stampMs() < next.stampMs() && earlier.position() <= next.position()));
            List<KeyTransfer> after =
                    Stream.concat(before.stream(), Stream.of(next)).toList();
            histories.set(next.parent(), after);
            histories.add(after);
        }
        require(histories.equals(seal.clickShards().stream()
                .map(SealedPeriod.ClickShard::handOversOrNone)
                .toList()));
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new BrokenArchiveException(
                    Export.SEAL, "has hand-overs that leave some click ids with no shard, or with two");
        }
    }
}
