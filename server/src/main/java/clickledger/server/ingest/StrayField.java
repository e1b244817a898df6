package clickledger.server.ingest;

import static java.util.Map.entry;

import clickledger.server.http.ColumnNames;
import clickledger.server.http.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What the sender of a verdict may have meant by a field that verdicts don't have. Fraud vendors add scores and notes of their
 * own, which do no harm. But a void that drops a field meant to narrow or price it credits the wrong click or amount.
 *
 * <p>A name is of the first kind that some of its words fit, also in the plural. They are looked up, since a request can have a million names.
 * The API and the commands that read files both ask here, for credits too.
 */
public enum StrayField {
    AMOUNT(
            "cost price amount credit refund charge cpc bid micro cent currency percent percentage pct fraction partial"
                    + " costmicro weight share portion proportion multiplier rata discount rebate fee spend usd eur quantity",
            "a void credits the whole cost of its click, so leave that field out"),
    TRIAL(
            "dry dryrun preview test testing testmode trial sandbox shadow draft mock pretend noop whatif validate livemode",
            "every verdict that is sent takes effect, so send only real ones, without that field"),
    ADVERTISER_ID("adv advid account accountid customer customerid", "name the advertiser with advertiser_id"),
    CONDITION(
            "ad adid campaign campaignid creative creativeid source sourceid publisher publisherid site siteid placement"
                    + " placementid adgroup adgroupid only if unless where filter scope from to since until before after period"
                    + " ttl till through thru validity deadline temporary effective min max limit",
            "only advertiser_id and event_time narrow a verdict, so leave that field out"),
    /** Any id, but for those of the sender's own records. */
    OTHER_ID(
            "", "only advertiser_id and event_time narrow a verdict, so leave that field out, or put it inside a note"),
    EVENT_TIME("", "give the time of the click as event_time"),
    PUBLIC_REASON("", "spell it public_reason"),
    REASON("", "spell it reason"),
    NOTE("", "");

    private static final Map<String, StrayField> BY_WORD = new HashMap<>();
    private static final Map<List<String>, StrayField> BY_WHOLE_NAME = new HashMap<>();
    private static final List<Map.Entry<String, StrayField>> BY_STEM = List.of(
            entry("prorat", AMOUNT),
            entry("simulat", TRIAL),
            entry("adve", ADVERTISER_ID),
            entry("expir", CONDITION),
            entry("schedul", CONDITION));

    private static final Set<String> SPANS = setOf("start end exp duration lifetime");
    private static final Set<String> CLICKS = setOf("event click clicked");
    private static final Set<String> TIMES = setOf("time timestamp ts date datetime day at");
    private static final Set<String> OWN_RECORDS = setOf(
            "case ticket incident investigation alert report review reviewer analyst vendor model rule detector detection"
                    + " batch job run request trace span correlation message event external reason click verdict");

    /** Matches a {@link ColumnNames#key key}. */
    private static final Pattern DIRECTION =
            Pattern.compile("(entry|transaction|txn)?(type|direction|sign)|(is)?debit|drcr|crdr");

    static {
        for (StrayField kind : values()) {
            setOf(kind.words).forEach(word -> BY_WORD.put(word, kind));
        }
        CLICKS.forEach(click -> TIMES.forEach(time -> BY_WORD.put(click + time, EVENT_TIME)));
        putWhole(AMOUNT, "ratio", "rate", "factor", "value");
        putWhole(PUBLIC_REASON, "public reason", "publicreason");
        putWhole(REASON, "reason");
        for (String word : setOf("live mode env environment active enabled disabled apply commit enforce execute")) {
            putWhole(TRIAL, word, "is " + word, word + " mode", "is " + word + " mode");
        }
    }

    private final String words;
    private final String advice;

    StrayField(String words, String advice) {
        this.words = words;
        this.advice = advice;
    }

    public static StrayField of(String name) {
        List<String> words = wordsOf(name);
        StrayField kind = BY_WHOLE_NAME.getOrDefault(words, NOTE);
        String before = "";
        for (String word : words) {
            kind = kind.or(ofWord(before, word));
            if (word.endsWith("s")) {
                kind = kind.or(ofWord(before, word.substring(0, word.length() - 1)));
            }
            before = word;
        }
        return kind;
    }

    private StrayField or(StrayField other) {
        return compareTo(other) < 0 ? this : other;
    }

    /** @param before is empty for the name's first word */
    private static StrayField ofWord(String before, String word) {
        for (Map.Entry<String, StrayField> stem : BY_STEM) {
            if (word.startsWith(stem.getKey()) && !word.equals(stem.getKey())) {
                return stem.getValue();
            }
        }
        boolean isFirst = before.isEmpty();
        if (before.equals("no") && word.equals("op")) {
            return TRIAL;
        } else if (isFirst ? SPANS.contains(word) : before.equals("valid") && word.equals("for")) {
            return CONDITION;
        } else if (word.equals("id") && !isFirst && isAscii(before.charAt(0)) && !OWN_RECORDS.contains(before)) {
            return OTHER_ID;
        } else if ((isFirst || CLICKS.contains(before)) && TIMES.contains(word)) {
            return EVENT_TIME;
        }
        return BY_WORD.getOrDefault(word, NOTE);
    }

    /** In lower case. A word ends at what is no letter, before a capital, and where the script changes, as in 总cost. */
    private static List<String> wordsOf(String name) {
        List<String> words = new ArrayList<>();
        for (int start = 0, end = 1; start < name.length(); start = end++) {
            if (Character.isLetter(name.charAt(start))) {
                while (end < name.length() && continuesWord(name.charAt(end - 1), name.charAt(end))) {
                    end++;
                }
                words.add(name.substring(start, end).toLowerCase(Locale.ROOT));
            }
        }
        return words;
    }

    private static boolean continuesWord(char last, char next) {
        return Character.isLetter(next)
                && isAscii(last) == isAscii(next)
                && !(Character.isLowerCase(last) && Character.isUpperCase(next));
    }

    private static boolean isAscii(char letter) {
        return letter < 0x80;
    }

    private static void putWhole(StrayField kind, String... names) {
        for (String name : names) {
            BY_WHOLE_NAME.put(wordsOf(name), kind);
        }
    }

    private static Set<String> setOf(String words) {
        return words.isEmpty() ? Set.of() : Set.of(words.split(" ", -1));
    }

    /** Without such a field, what was meant as a charge would be a credit. */
    public static boolean isDirection(String name) {
        return DIRECTION.matcher(ColumnNames.key(name)).matches();
    }

    /** Whether a credit with this unknown field is refused. That holds for all that can spoil a verdict. */
    public static boolean spoilsCredit(String name) {
        return of(name) != NOTE || isDirection(name);
    }

    public static String refusalOfCredit(String name) {
        return "a credit has no field " + Values.quote(name) + ", and would take effect without it; it has credit_id,"
                + " advertiser_id, amount_micros (negative for a charge), kind, reason, public_reason, ad_id, service_period and currency";
    }

    /** A look-alike does no harm beside the real field. */
    public boolean spoilsVerdict(Predicate<String> hasField) {
        return switch (this) {
            case NOTE -> false;
            case ADVERTISER_ID -> !hasField.test("advertiser_id");
            case EVENT_TIME -> !hasField.test("event_time");
            case REASON -> !hasField.test("reason");
            case PUBLIC_REASON -> !hasField.test("public_reason");
            case AMOUNT, TRIAL, CONDITION, OTHER_ID -> true;
        };
    }

    public String refusal(String name) {
        return "a verdict has no field " + Values.quote(name) + "; " + advice;
    }
}
