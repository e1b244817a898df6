package clickledger.server.ingest;

import static clickledger.server.ingest.VerdictTexts.MAX_ID_CHARACTERS;
import static clickledger.server.ingest.VerdictTexts.MAX_REASON_CHARACTERS;
import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.Partitions;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the verdicts of one author. */
final class VerdictReader extends ItemReader<VerdictPart> {
    private enum Action {
        VOID,
        RETRACT,
        RETRACT_IF_FOUND
    }

    static final FieldNames FIELDS = new FieldNames(
            List.of("verdict_id", "click_id", "action"),
            List.of("reason", "event_time", "public_reason", "advertiser_id"));
    private static final int VERDICT_ID = 0;
    private static final int CLICK_ID = 1;
    private static final int ACTION = 2;
    private static final int REASON = 3;
    private static final int EVENT_TIME = 4;
    private static final int PUBLIC_REASON = 5;
    private static final int ADVERTISER_ID = 6;

    private final String author;
    private final Text clickId = new Text();

    private final UnknownFields unknown;

    private String verdictId = "";
    private Action action = Action.VOID;
    private String reason = "";
    private String publicReason = "";
    private long eventTimeMs;
    private long advertiserId;

    VerdictReader(String author, DeclaredNames declared) {
        super(FIELDS);
        unknown = new UnknownFields(declared);
        this.author = author;
    }

    @Override
    void readField(int field, String name, JsonValue json, FieldReader values) {
        switch (field) {
            case VERDICT_ID -> {
                verdictId = values.text(name, json, MAX_ID_CHARACTERS);
                if (verdictId.isEmpty()) {
                    throw Problem.invalid(name + " is empty");
                }
            }
            case CLICK_ID -> values.clickId(name, json, clickId);
            case ACTION -> action = Values.choice(name, values.text(name, json, MAX_ID_CHARACTERS), Action.class);
            case REASON -> reason = values.text(name, json, MAX_REASON_CHARACTERS);
            case ADVERTISER_ID -> advertiserId = values.id(name, json);
            case PUBLIC_REASON -> publicReason = values.text(name, json, MAX_REASON_CHARACTERS);
            default -> eventTimeMs = values.timeMs(name, json);
        }
    }

    @Override
    void beginItem() {
        super.beginItem();
        unknown.clear();
    }

    @Override
    void addUnknown(String name, String text) {
        unknown.addWithinLimit(name, text);
    }

    @Override
    @Nullable
    String faultOfWhole() {
        if (action != Action.VOID) {
            return unknown.faultOf(UnknownFields.Item.RETRACTION, FIELDS);
        }
        String fault = unknown.faultOf(UnknownFields.Item.VOID, FIELDS);
        return fault != null ? fault : VerdictTexts.faultOfVoidId(verdictId);
    }

    @Override
    long key() {
        return Partitions.keyOfClickId(clickId.array(), clickId.offset(), clickId.length());
    }

    @Override
    VerdictPart newPart(int bodyBytes, int shards) {
        return new VerdictPart();
    }

    @Override
    void addTo(VerdictPart part, int index) {
        part.add(
                index,
                new FraudVerdict(
                        verdictId,
                        new String(clickId.array(), clickId.offset(), clickId.length(), US_ASCII),
                        action == Action.VOID ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT,
                        has(REASON) ? reason : null,
                        has(EVENT_TIME) ? eventTimeMs : null,
                        author,
                        has(ADVERTISER_ID) ? advertiserId : null,
                        has(PUBLIC_REASON) ? publicReason : null,
                        ClickRules.VERSION),
                action == Action.RETRACT_IF_FOUND);
    }
}
