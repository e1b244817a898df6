package clickledger.core.ledger;

import java.util.SortedMap;

/**
 * What a close has fixed of one shard's budgets. A period has this from the shard's first budget change on.
 *
 * @param changes how many the shard has stamped before the cut, in all periods
 * @param overdelivery the lines on its invoices
 * @param sha256 of each of its tables in an export, by the table's name
 */
public record BudgetClose(long changes, CreditPostings.Total overdelivery, SortedMap<String, String> sha256) {}
