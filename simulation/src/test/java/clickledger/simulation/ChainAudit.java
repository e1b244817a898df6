package clickledger.simulation;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.ExportedRows;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.store.Row;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.SimulatedMember;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;

/** What {@code verify} checks of a sealed period's ledger, from every replica's export: its entries hash to the seal's head. */
record ChainAudit(Inspector inspector) {
    void check(Seal seal) {
        for (ShardId shard : inspector.world().spec().initialMap().ledgerShards()) {
            Seal.LedgerClose sealed = seal.ledgers().get(shard);
            for (SimulatedMember member : inspector.world().group(shard).members()) {
                inspector.checkEqual(
                        head(member, seal.period()),
                        sealed.chainHead(),
                        Invariant.SEAL_IS_EXACT_AND_FINAL,
                        "the chain of " + shard + " on node " + member.node().id());
            }
        }
    }

    private String head(SimulatedMember member, int period) {
        byte[] rows = inspector
                .askAsLeader(member, new Sealing.ExportEntries(period, Readers.EVERYTHING))
                .rows();
        byte[] head = new byte[32];
        for (Publish publish : inspector
                .askAsLeader(member, new Sealing.ExportChain(period, Readers.EVERYTHING))
                .publishes()) {
            MessageDigest digest = Sha256.newDigest();
            digest.update(head);
            digest.update(ByteBuffer.allocate(28)
                    .putInt(period)
                    .putLong(publish.number())
                    .putLong(publish.watermarkMs())
                    .putLong(publish.recordedAtMs())
                    .flip());
            for (ExportedRows entries = new ExportedRows(rows); entries.next(); ) {
                Row entry = entries.row();
                if (entry.publish == publish.number()) {
                    digest.update(ByteBuffer.allocate(53)
                            .putLong(entry.advertiserId)
                            .putLong(entry.adId)
                            .putInt(entry.minute)
                            .put((byte) entry.reason)
                            .putLong(entry.clicks)
                            .putLong(entry.voided)
                            .putLong(entry.costHigh)
                            .putLong(entry.costLow)
                            .flip());
                }
            }
            head = digest.digest();
        }
        return HexFormat.of().formatHex(head);
    }
}
