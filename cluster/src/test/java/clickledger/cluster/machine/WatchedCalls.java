package clickledger.cluster.machine;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Lets a test count the calls to a disk or a store, or fail some. */
public final class WatchedCalls {
    public interface Watcher {
        void before(String method, Object[] arguments) throws IOException;
    }

    private WatchedCalls() {}

    public static <T> T of(Class<T> type, T real, Watcher watcher) {
        InvocationHandler handler = (_, method, arguments) -> {
            watcher.before(method.getName(), arguments);
            try {
                return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
