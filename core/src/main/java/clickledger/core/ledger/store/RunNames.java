package clickledger.core.ledger.store;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a ledger's run files after the publishes that they hold. */
public final class RunNames {
    private static final Pattern NAME = Pattern.compile("publishes-\\d+-(\\d+)\\.run");

    private RunNames() {}

    public static String of(long firstPublish, long lastPublish) {
        return "publishes-" + firstPublish + "-" + lastPublish + ".run";
    }

    /** Empty for a file that is no run. */
    public static OptionalLong lastPublishOf(String name) {
        Matcher run = NAME.matcher(name);
        return run.matches() ? OptionalLong.of(Long.parseLong(run.group(1))) : OptionalLong.empty();
    }
}
