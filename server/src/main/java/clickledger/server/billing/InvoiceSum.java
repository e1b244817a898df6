package clickledger.server.billing;

import clickledger.server.billing.InvoiceRoutes.Invoice;
import java.math.BigInteger;

/** What some invoices bill together. Their amounts due add up with no further rounding. */
record InvoiceSum(
        long invoiceCount,
        long clicks,
        long voided,
        BigInteger costMicros,
        BigInteger creditsMicros,
        BigInteger amountDue) {
    static final InvoiceSum ZERO = new InvoiceSum(0, 0, 0, BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO);

    static InvoiceSum of(Invoice invoice) {
        return new InvoiceSum(
                1,
                invoice.clicks(),
                invoice.voided(),
                invoice.costMicros(),
                invoice.creditsMicros(),
                invoice.amountDue());
    }

    InvoiceSum plus(InvoiceSum other) {
        return new InvoiceSum(
                invoiceCount + other.invoiceCount,
                clicks + other.clicks,
                voided + other.voided,
                costMicros.add(other.costMicros),
                creditsMicros.add(other.creditsMicros),
                amountDue.add(other.amountDue));
    }
}
