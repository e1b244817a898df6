package clickledger.server.http;

/** A query parameter, as the API description shows it. */
public record Parameter(String name, boolean required, String description) {
    public static final Parameter LIMIT = optional("limit", "The size of a page: 1,000 by default, 10,000 at most.");
    public static final Parameter CURSOR = optional("cursor", "The next_cursor of the page before.");

    public static Parameter required(String name, String description) {
        return new Parameter(name, true, description);
    }

    public static Parameter optional(String name, String description) {
        return new Parameter(name, false, description);
    }

    public Parameter asOptional() {
        return optional(name, description);
    }
}
