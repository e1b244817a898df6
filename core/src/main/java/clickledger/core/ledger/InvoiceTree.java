package clickledger.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;

/**
 * The Merkle tree of one shard's invoices of one period, built as they pass. docs/internals/sealing.md specifies the bytes,
 * which never change. Each leaf has a salt, so a path to the root shows nothing of other advertisers' invoices.
 */
public final class InvoiceTree {
    private record Subtree(long leaves, byte[] hash) {}

    private static final byte LEAF = 0;
    private static final byte NODE = 1;
    private static final int HELD_CHARACTERS = 4096;

    private final ClusterSpec spec;
    private final MessageDigest digest = Sha256.newDigest();
    private final Deque<Subtree> subtrees = new ArrayDeque<>();
    private final String series;
    private final Int2ObjectMap<String> periodNames = new Int2ObjectOpenHashMap<>();

    /** What of the present leaf is not hashed yet. */
    private final StringBuilder text = new StringBuilder();

    private boolean inLeaf;

    public InvoiceTree(ClusterSpec spec) {
        this.spec = spec;
        series = ClusterSpec.seriesOf(spec.clusterId());
    }

    /** Nobody can work it out without the cluster's secret key, which a restore keeps. */
    public static String salt(ClusterSpec spec, String sealingClusterId, Invoice invoice) {
        return salt(spec, sealingClusterId, invoice, Sha256.newDigest());
    }

    private static String salt(ClusterSpec spec, String sealingClusterId, Invoice invoice, MessageDigest digest) {
        String seed = "invoice salt," + spec.hashKey() + "," + sealingClusterId + "," + invoice.period() + ","
                + invoice.advertiserId();
        return HexFormat.of().formatHex(digest.digest(seed.getBytes(UTF_8)));
    }

    /** Starts the next leaf. Its lines follow. */
    public void add(Invoice invoice) {
        endLeaf();
        inLeaf = true;
        text.append(salt(spec, spec.clusterId(), invoice, digest)).append(',').append(series);
        digest.update(LEAF);
        field(invoice.number());
        field(invoice.advertiserId());
        fields(invoice.total());
        field(invoice.priorMicros());
        field(invoice.amountDue());
        field(invoice.roundingMicros());
        endLine();
    }

    public void add(Line line) {
        text.append(line.adId())
                .append(',')
                .append(periodNames.computeIfAbsent(line.servicePeriod(), BillingCalendar::name));
        fields(line.total());
        endLine();
    }

    /** After the invoice's other lines. */
    public void add(Overdelivery line) {
        text.append("overdelivery");
        field(line.campaignId());
        text.append(',').append(periodNames.computeIfAbsent(line.day(), BillingCalendar::name));
        field(line.micros());
        endLine();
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
            hashText();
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

    private void fields(Amounts total) {
        field(total.clicks());
        field(total.voided());
        field(total.costMicros());
    }

    /** A {@code BigInteger} prints ten times slower than a {@code long}. */
    private void field(BigInteger value) {
        if (value.bitLength() < Long.SIZE) {
            field(value.longValue());
        } else {
            text.append(',').append(value);
        }
    }

    private void field(long value) {
        text.append(',').append(value);
    }

    private void endLine() {
        if (text.append('\n').length() >= HELD_CHARACTERS) {
            hashText();
        }
    }

    private void hashText() {
        digest.update(text.toString().getBytes(UTF_8));
        text.setLength(0);
    }
}
