package clickledger.recount.audit;

import java.math.BigInteger;

/** Some rows of a table that is being exported. Each read gives a column's next value. */
public interface TablePage {
    int rows();

    long number(int column);

    BigInteger money(int column);

    String text(int column);
}
