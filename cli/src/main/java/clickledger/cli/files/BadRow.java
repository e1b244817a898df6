package clickledger.cli.files;

/** One row can't be used, and the others still can. */
final class BadRow extends RuntimeException {
    BadRow(String problem) {
        super(problem, null, false, false);
    }
}
