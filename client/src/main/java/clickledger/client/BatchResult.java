package clickledger.client;

import java.util.List;

/**
 * The final outcome of each item of a batch, in the batch's order.
 *
 * @param requests how many HTTP requests it took
 */
public record BatchResult(List<Outcome> outcomes, int requests) {
    public int count(Outcome.Status status) {
        int count = 0;
        for (Outcome outcome : outcomes) {
            if (outcome.status() == status) {
                count++;
            }
        }
        return count;
    }
}
