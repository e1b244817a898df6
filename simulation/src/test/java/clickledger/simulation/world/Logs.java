package clickledger.simulation.world;

import clickledger.core.replica.ShardId;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Takes what the nodes log into the schedule's trace. A node survives its own bugs by logging them and starting a replica again, so
 * this is also where the simulation learns of them.
 */
public final class Logs implements SLF4JServiceProvider {
    /** How a node logs a mend. If that changes, no mend is excused any more. */
    private static final String MEND = "{} mends its {}: {}";

    private static final ThreadLocal<Program> SPEAKER = new ThreadLocal<>();

    static void speaker(Program program) {
        SPEAKER.set(program);
    }

    static synchronized void require() {
        if (!(LoggerFactory.getLogger(Logs.class) instanceof Tracing)) {
            throw new IllegalStateException("the simulation needs -Dslf4j.provider=" + Logs.class.getName());
        }
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new Tracing();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    private static final class Tracing extends LegacyAbstractLogger {
        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, Throwable failure) {
            Program program = SPEAKER.get();
            if (program != null && program.isAlive()) {
                program.scheduler()
                        .trace(() -> "node " + program.node().id() + " logs: "
                                + MessageFormatter.basicArrayFormat(pattern, arguments));
                if (pattern.equals(MEND)) {
                    program.node().excuses().told((ShardId) arguments[0], (String) arguments[1], (String) arguments[2]);
                }
                if (failure != null) {
                    program.expect(failure);
                }
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return false;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
