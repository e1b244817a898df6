package clickledger.testkit;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a test that is marked {@link KnownIssue}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        run(test, method.getExecutable().getAnnotation(KnownIssue.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, method, context);
    }

    static void run(Invocation<@Nullable Void> test, KnownIssue issue) throws Throwable {
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(issue.failsWith()))) {
                return;
            }
            throw failure;
        }
        if (!issue.isRace()) {
            throw new AssertionError("this test passes now: remove its @KnownIssue, and its line in the README");
        }
    }
}
