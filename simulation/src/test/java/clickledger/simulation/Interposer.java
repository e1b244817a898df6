package clickledger.simulation;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Wraps an object so that one method of its interface behaves differently. */
final class Interposer {
    /** Gets the first argument, or null, and the real method, which takes another in its place. */
    interface Behaviour extends BiFunction<Object, Function<Object, Object>, Object> {}

    private Interposer() {}

    static <T> T wrap(Class<T> type, T real, String methodName, Behaviour behaviour) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Function<Object, Object> call = first -> {
                        try {
                            if (arguments != null) {
                                arguments[0] = first;
                            }
                            return method.invoke(real, arguments);
                        } catch (InvocationTargetException e) {
                            if (e.getCause() instanceof Error error) {
                                throw error;
                            }
                            throw (RuntimeException) e.getCause();
                        } catch (IllegalAccessException e) {
                            throw new LinkageError(method + " is not public", e);
                        }
                    };
                    Object first = arguments == null ? null : arguments[0];
                    return method.getName().equals(methodName) ? behaviour.apply(first, call) : call.apply(first);
                }));
    }
}
