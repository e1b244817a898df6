package clickledger.cluster.config;

/** A setting or a configuration file is wrong. The message names it and the cause. */
public final class ConfigException extends RuntimeException {
    public ConfigException(String message) {
        super(message);
    }
}
