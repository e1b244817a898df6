package clickledger.server.ingest;

import clickledger.server.http.ColumnNames;
import clickledger.server.http.Values;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What the sender of a verdict may have meant by a field that verdicts don't have. Fraud vendors add scores and notes of their
 * own, which do no harm. But a void that drops a field meant to narrow or price it credits the wrong click or amount.
 *
 * <p>A name is of the first kind whose pattern matches some of its words. The API and the commands that read files both ask here,
 * for credits too.
 */
public enum StrayField {
    AMOUNT(
            "cost|price|amount|credit|refund|charge|cpc|bid|micro|cent|currency|percent|percentage|pct|fraction|partial"
                    + "|costmicro|weight|share|portion|proportion|multiplier|prorat\\w+|rata|discount|rebate|fee|spend"
                    + "|usd|eur|quantity|^(ratio|rate|factor|value)$",
            "a void credits the whole cost of its click, so leave that field out"),
    TRIAL(
            "dry|dryrun|preview|test|testing|testmode|trial|simulat\\w+|sandbox|shadow|draft|mock|pretend|noop|no op|whatif"
                    + "|validate|livemode|^(is )?(live|mode|env|environment|active|enabled|disabled|apply|commit|enforce|execute)( mode)?$",
            "every verdict that is sent takes effect, so send only real ones, without that field"),
    ADVERTISER_ID("adv|advid|adve\\w+|account|accountid|customer|customerid", "name the advertiser with advertiser_id"),
    CONDITION(
            "ad|adid|campaign|campaignid|creative|source|publisher|only|if|unless|where|filter|scope|from|to|since|until"
                    + "|before|after|period|expir\\w+|ttl|till|through|thru|valid for|validity|deadline|temporary|effective"
                    + "|schedul\\w+|min|max|limit|(site|placement|adgroup|creative|source|publisher)(id)?"
                    + "|^(start|end|exp|duration|lifetime)",
            "only advertiser_id and event_time narrow a verdict, so leave that field out"),
    /** Any id, but for those of the sender's own records. */
    OTHER_ID(
            "(?!(case|ticket|incident|investigation|alert|report|review|reviewer|analyst|vendor|model|rule|detector|detection"
                    + "|batch|job|run|request|trace|span|correlation|message|event|external|reason|click|verdict) )\\w+ id",
            "only advertiser_id and event_time narrow a verdict, so leave that field out, or put it inside a note"),
    EVENT_TIME(
            "(event|click|clicked|^) ?(time|timestamp|ts|date|datetime|day|at)",
            "give the time of the click as event_time"),
    PUBLIC_REASON("^public ?reason$", "spell it public_reason"),
    REASON("^reason$", "spell it reason"),
    NOTE("", "");

    private static final Pattern WORD_BORDER = Pattern.compile("[^\\p{L}]+|(?<=\\p{Ll})(?=\\p{Lu})");

    /** Matches a {@link ColumnNames#key key}. */
    private static final Pattern DIRECTION =
            Pattern.compile("(entry|transaction|txn)?(type|direction|sign)|(is)?debit|drcr|crdr");

    private final Pattern words;
    private final String advice;

    StrayField(String words, String advice) {
        this.words = Pattern.compile("\\b(" + words + ")s?\\b");
        this.advice = advice;
    }

    public static StrayField of(String name) {
        String spaced = WORD_BORDER.matcher(name).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
        return Arrays.stream(values())
                .filter(kind -> kind.words.matcher(spaced).find())
                .findFirst()
                .orElse(NOTE);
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
