package clickledger.simulation.world;

import clickledger.core.replica.Loop;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Wraps an object so that methods of its interface behave differently. */
public final class Interposer {
    /** Gets the first argument, or null, and the real method, which takes another in its place. */
    public interface Behaviour extends BiFunction<Object, Function<Object, Object>, Object> {}

    /** Stands in for every method. {@code call} runs the real one. */
    public interface Advice {
        Object instead(String method, Object[] arguments, Supplier<Object> call);
    }

    /** Carries a checked exception through an {@link Advice}. */
    private static final class Checked extends RuntimeException {
        Checked(Throwable cause) {
            super(null, cause, false, false);
        }
    }

    private Interposer() {}

    public static <T> T wrap(Class<T> type, T real, String methodName, Behaviour behaviour) {
        return around(type, real, (method, arguments, call) -> {
            if (!method.equals(methodName)) {
                return call.get();
            }
            return behaviour.apply(arguments == null ? null : arguments[0], first -> {
                if (arguments != null) {
                    arguments[0] = first;
                }
                return call.get();
            });
        });
    }

    /** Long passes are background work too, but the real loop would take them past a wrapper of that method alone. */
    public static Loop wrapBackground(Loop real, Behaviour behaviour) {
        return wrap(Loop.class, wrap(Loop.class, real, "background", behaviour), "longPass", behaviour);
    }

    public static <T> T around(Class<T> type, T real, Advice advice) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return advice.instead(method.getName(), arguments, () -> invoke(real, method, arguments));
                    } catch (Checked checked) {
                        throw checked.getCause();
                    }
                }));
    }

    private static Object invoke(Object real, Method method, Object[] arguments) {
        try {
            return method.invoke(real, arguments);
        } catch (InvocationTargetException e) {
            switch (e.getCause()) {
                case Error error -> throw error;
                case RuntimeException unchecked -> throw unchecked;
                default -> throw new Checked(e.getCause());
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError(method + " is not public", e);
        }
    }
}
