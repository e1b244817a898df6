package clickledger.core.sealing;

import clickledger.core.io.Format;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one billing period stands.
 *
 * @param waitingFor sentences for an operator; empty only once it is sealed
 */
@Format("periods.period-status")
public record PeriodStatus(
        int period,
        State state,
        List<String> waitingFor,
        @Nullable Seal seal) {
    /** A period is closing from its cut until its seal. */
    public enum State {
        OPEN,
        CLOSING,
        SEALED
    }
}
