package clickledger.core.clicks.verdicts;

/**
 * The history that an id should have, encoded with all its keys.
 *
 * @param showsFault false if the stored one may differ only because 0.2.0 noted less
 */
public record Rejudged(String clickId, byte[] history, boolean showsFault) {}
