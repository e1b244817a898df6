package clickledger.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;

/**
 * The Merkle tree of one shard's invoices of one period, built as they pass. docs/internals/sealing.md specifies the bytes,
 * which never change. Each leaf has a salt, so a path to the root shows nothing of other advertisers' invoices.
 */
public final class InvoiceTree {
    private record Subtree(long leaves, byte[] hash) {}

    private static final byte LEAF = 0;
    private static final byte NODE = 1;

    private final ClusterSpec spec;
    private final MessageDigest digest = Sha256.newDigest();
    private final Deque<Subtree> subtrees = new ArrayDeque<>();
    private boolean inLeaf;

    public InvoiceTree(ClusterSpec spec) {
        this.spec = spec;
    }

    /** Nobody can work it out without the cluster's secret key, which a restore keeps. */
    public static String salt(ClusterSpec spec, String sealingClusterId, Invoice invoice) {
        String seed = "invoice salt," + spec.hashKey() + "," + sealingClusterId + "," + invoice.period() + ","
                + invoice.advertiserId();
        return Sha256.hex(List.of(seed.getBytes(UTF_8)));
    }

    /** Starts the next leaf. Its lines follow. */
    public void add(Invoice invoice) {
        endLeaf();
        inLeaf = true;
        digest.update(LEAF);
        write(salt(spec, spec.clusterId(), invoice) + "," + ClusterSpec.seriesOf(spec.clusterId()) + ","
                + invoice.number()
                + "," + invoice.advertiserId() + "," + text(invoice.total()) + "," + invoice.priorMicros() + ","
                + invoice.amountDue() + "," + invoice.roundingMicros());
    }

    public void add(Line line) {
        write(line.adId() + "," + BillingCalendar.name(line.servicePeriod()) + "," + text(line.total()));
    }

    /** In hex. Nothing may be added afterwards. */
    public String root() {
        endLeaf();
        Subtree root = subtrees.isEmpty() ? new Subtree(0, digest.digest()) : subtrees.pop();
        while (!subtrees.isEmpty()) {
            root = join(subtrees.pop(), root);
        }
        return HexFormat.of().formatHex(root.hash());
    }

    private void endLeaf() {
        if (inLeaf) {
            inLeaf = false;
            Subtree newest = new Subtree(1, digest.digest());
            while (!subtrees.isEmpty() && subtrees.element().leaves() == newest.leaves()) {
                newest = join(subtrees.pop(), newest);
            }
            subtrees.push(newest);
        }
    }

    private Subtree join(Subtree left, Subtree right) {
        digest.update(NODE);
        digest.update(left.hash());
        return new Subtree(left.leaves() + right.leaves(), digest.digest(right.hash()));
    }

    private void write(String line) {
        digest.update((line + "\n").getBytes(UTF_8));
    }

    private static String text(Amounts total) {
        return total.clicks() + "," + total.voided() + "," + total.costMicros();
    }
}
