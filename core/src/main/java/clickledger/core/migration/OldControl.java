package clickledger.core.migration;

import clickledger.core.io.FormatException;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.node.ObjectNode;

/** The control shard of 0.2.0, whose entries and checkpoints wrap those of its concerns. */
final class OldControl {
    private OldControl() {}

    static byte[] entry(OldRecord entry) {
        String concern = entry.fields().get("concern").stringValue();
        if (!concern.isEmpty()) {
            OldRecord body = new OldRecord(entry.fields().get("body").binaryValue());
            entry.fields().put("body", entryOf(concern, body));
        }
        return entry.as("control.log");
    }

    static byte[] checkpoint(OldRecord state) {
        ObjectNode concerns = (ObjectNode) state.fields().get("concerns");
        for (String concern : List.copyOf(concerns.propertyNames())) {
            concerns.put(
                    concern,
                    stateOf(concern, new OldRecord(concerns.get(concern).binaryValue())));
        }
        return state.without("format").as("control.checkpoint");
    }

    private static byte[] entryOf(String concern, OldRecord entry) {
        return switch (concern) {
            case "clock" -> entry.as("time.manual");
            case "gap" -> entry.as("gap");
            case "periods" -> entry.as("seal");
            case "roster" -> entry.as("roster");
            case "rules" -> entry.as("rules.log." + entry.takeType().toLowerCase(Locale.ROOT));
            case "tokens" -> entry.as("tokens.log." + entry.takeType().toLowerCase(Locale.ROOT));
            default -> throw unknown(concern);
        };
    }

    private static byte[] stateOf(String concern, OldRecord state) {
        return switch (concern) {
            case "clock" -> state.as("time.manual");
            case "gap" -> state.as("gap.checkpoint");
            case "periods" -> state.as("periods.checkpoint");
            case "roster" -> state.as("roster");
            case "rules" -> state.as("rules.checkpoint");
            case "tokens" -> state.as("tokens.checkpoint");
            default -> throw unknown(concern);
        };
    }

    private static FormatException unknown(String concern) {
        return new FormatException("the control shard holds \"" + concern + "\", which 0.2.0 never wrote");
    }
}
