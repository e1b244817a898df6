package clickledger.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test of the right behaviour that an open bug makes fail. The test runs, and passes only while it fails for
 * that reason alone. The manual's known issues describe each such bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownIssue {
    /** A text that the message of the failure, or of one of its causes, contains, and that of no other failure does. */
    String failsWith();

    /** For a race that can't be forced: the test may also pass. */
    boolean isRace() default false;
}
