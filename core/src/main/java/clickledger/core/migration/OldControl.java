package clickledger.core.migration;

import clickledger.core.io.FormatException;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** The control shard of 0.2.0, whose entries and checkpoints wrap those of its concerns. */
final class OldControl {
    private OldControl() {}

    static byte[] entry(OldRecord entry) {
        String concern = entry.fields().get("concern").stringValue();
        OldRecord body = concern.isEmpty()
                ? OldRecord.empty()
                : new OldRecord(entry.fields().get("body").binaryValue());
        entry.fields().putArray("body").add(idOf(concern, body)).add(body.fields());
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

    private static String idOf(String concern, OldRecord entry) {
        return switch (concern) {
            case "" -> "done";
            case "clock" -> "time.manual";
            case "gap", "roster" -> concern;
            case "periods" -> "seal";
            case "rules", "tokens" -> concern + ".log." + entry.takeType();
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
