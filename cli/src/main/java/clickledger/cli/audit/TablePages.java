package clickledger.cli.audit;

import clickledger.blocks.ColumnPage;
import clickledger.cli.billing.ColumnPages;
import clickledger.recount.audit.TablePage;
import java.math.BigInteger;
import java.util.Iterator;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/**
 * The API's pages as an export's writer takes them.
 *
 * @param onMoney sees each amount that is written, with its column
 */
record TablePages(ColumnPages pages, LongConsumer onRows, ObjIntConsumer<BigInteger> onMoney)
        implements Iterator<TablePage> {
    @Override
    public boolean hasNext() {
        return pages.hasNext();
    }

    @Override
    public TablePage next() {
        ColumnPage page = pages.next();
        onRows.accept(page.rows());
        return new TablePage() {
            @Override
            public int rows() {
                return page.rows();
            }

            @Override
            public long number(int column) {
                return page.number(column);
            }

            @Override
            public BigInteger money(int column) {
                BigInteger micros = page.money(column);
                onMoney.accept(micros, column);
                return micros;
            }

            @Override
            public String text(int column) {
                return page.text(column);
            }
        };
    }
}
