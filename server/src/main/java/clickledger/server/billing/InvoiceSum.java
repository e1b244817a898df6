package clickledger.server.billing;

import clickledger.server.billing.InvoiceRoutes.Invoice;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What some invoices bill together. Their amounts due add up with no further rounding. */
record InvoiceSum(
        long invoiceCount,
        long clicks,
        long voided,
        BigInteger costMicros,
        BigInteger creditsMicros,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger overdeliveryMicros,
        BigInteger amountDue) {
    static final InvoiceSum ZERO = new InvoiceSum(0, 0, 0, BigInteger.ZERO, BigInteger.ZERO, null, BigInteger.ZERO);

    BigInteger overdeliveryOrZero() {
        return Objects.requireNonNullElse(overdeliveryMicros, BigInteger.ZERO);
    }

    static InvoiceSum of(Invoice invoice) {
        return new InvoiceSum(
                1,
                invoice.clicks(),
                invoice.voided(),
                invoice.costMicros(),
                invoice.creditsMicros(),
                invoice.overdeliveryMicros(),
                invoice.amountDue());
    }

    InvoiceSum plus(InvoiceSum other) {
        return new InvoiceSum(
                invoiceCount + other.invoiceCount,
                clicks + other.clicks,
                voided + other.voided,
                costMicros.add(other.costMicros),
                creditsMicros.add(other.creditsMicros),
                other.overdeliveryMicros == null
                        ? overdeliveryMicros
                        : overdeliveryOrZero().add(other.overdeliveryMicros),
                amountDue.add(other.amountDue));
    }
}
