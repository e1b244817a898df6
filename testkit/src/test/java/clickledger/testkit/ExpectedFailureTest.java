package clickledger.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @KnownIssue(failsWith = "600 of 900")
    void theNamedFailureIsExcused() {
        throw new IllegalStateException(new AssertionError("sealed 600 of 900 clicks"));
    }

    @Test
    void anotherFailureIsNot() {
        AssertionError other = new AssertionError("the port is taken");
        assertThatThrownBy(() -> ExpectedFailure.run(
                        () -> {
                            throw other;
                        },
                        issue()))
                .isSameAs(other);
    }

    @Test
    void aTestThatPassesTurnsRed() {
        assertThatThrownBy(() -> ExpectedFailure.run(() -> null, issue())).hasMessageContaining("passes now");
    }

    private static KnownIssue issue() throws NoSuchMethodException {
        return ExpectedFailureTest.class
                .getDeclaredMethod("theNamedFailureIsExcused")
                .getAnnotation(KnownIssue.class);
    }
}
