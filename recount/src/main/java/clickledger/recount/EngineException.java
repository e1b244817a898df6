package clickledger.recount;

import java.sql.SQLException;

/** DuckDB has failed a statement, which may work by another {@link Plan}. */
public class EngineException extends IllegalStateException {
    EngineException(String message, SQLException cause) {
        super(message, cause);
    }
}
