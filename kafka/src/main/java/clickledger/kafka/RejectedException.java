package clickledger.kafka;

/** Why a record can't be stored. Its message, which begins with the API's code, becomes a header of the dead letter. */
final class RejectedException extends RuntimeException {
    final String code;

    RejectedException(String code, String detail) {
        // Connect would copy a stack trace into each dead letter.
        super(code + ": " + detail, null, false, false);
        this.code = code;
    }
}
