package clickledger.support;

import clickledger.testkit.PortBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Ports for whatever a test starts. Each {@link PortBlock} is held until the test that took it ends. What a class takes before its tests
 * lasts until the class ends, and what another thread takes lasts as long as the JVM.
 */
public final class Ports implements BeforeAllCallback, BeforeEachCallback {
    private static final Owner JVM = new Owner(null);
    private static final ThreadLocal<Owner> OWNER = ThreadLocal.withInitial(() -> JVM);

    /** A class or a test. It begins and ends on one thread, within its outer one. */
    static final class Owner implements AutoCloseable {
        private final Owner outer;
        private final List<PortBlock> blocks = new ArrayList<>();

        private Owner(Owner outer) {
            this.outer = outer;
        }

        static Owner begin() {
            OWNER.set(new Owner(OWNER.get()));
            return OWNER.get();
        }

        @Override
        public void close() throws IOException {
            OWNER.set(outer);
            for (PortBlock block : blocks) {
                block.close();
            }
        }
    }

    /** The first port of a cluster of up to ten nodes. */
    public static synchronized int free() throws IOException {
        PortBlock block = PortBlock.take();
        OWNER.get().blocks.add(block);
        return block.first();
    }

    /** Whether {@link #free} gave this port to the running test. */
    public static synchronized boolean isOwn(int port) {
        return OWNER.get().blocks.stream().anyMatch(block -> block.first() == port);
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        own(context);
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        own(context);
    }

    private static void own(ExtensionContext context) {
        context.getStore(ExtensionContext.Namespace.GLOBAL).put(Owner.class, Owner.begin());
    }
}
