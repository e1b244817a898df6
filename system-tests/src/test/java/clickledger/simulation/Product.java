package clickledger.simulation;

import clickledger.core.archive.ArchiveFormat;
import clickledger.core.clicks.ClickShard;
import clickledger.core.control.ControlReplica;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.replica.Replica;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.runs.PackedRunStore;
import clickledger.storage.verdicts.RunVerdictStore;

/** The real replicas on the real storage code, with limits so small that a few clicks reach every one of them. */
final class Product {
    private static final long ID_MEMORY_BYTES = 1 << 20;

    private Product() {}

    static Replica.Factory replicas() {
        return replicas(new ParquetArchive());
    }

    static Replica.Factory replicas(ArchiveFormat archive) {
        Replica.Factory clicks =
                ClickShard.factory(SegmentedIdIndex.factory(ID_MEMORY_BYTES), RunVerdictStore::open, archive);
        Replica.Factory ledger = LedgerReplica.factory(PackedRunStore::new, LedgerLimits.TINY);
        return (context, checkpoint) -> switch (context.shard().kind()) {
            case CLICK -> clicks.open(context, checkpoint);
            case LEDGER -> ledger.open(context, checkpoint);
            case CONTROL -> new ControlReplica(context, checkpoint);
        };
    }
}
