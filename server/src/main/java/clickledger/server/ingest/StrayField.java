package clickledger.server.ingest;

import clickledger.server.http.Values;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What the sender of a verdict may have meant by a field that verdicts don't have. Fraud vendors add scores and notes of their
 * own, which do no harm. But a void that drops a field meant to narrow or price it credits the wrong click or amount.
 *
 * <p>A name is of the first kind whose pattern matches some of its words.
 */
enum StrayField {
    AMOUNT(
            "cost|price|amount|credit|refund|charge|cpc|bid|micro|cent|currency|percent|percentage|pct|fraction|partial"
                    + "|costmicro",
            "a void credits the whole cost of its click, so leave that field out"),
    ADVERTISER_ID("adv|advid|adve\\w+|account|accountid|customer|customerid", "name the advertiser with advertiser_id"),
    CONDITION(
            "ad|adid|campaign|campaignid|creative|source|publisher|only|if|unless|where|filter|scope|from|to|since|until"
                    + "|before|after|period|expir\\w+|ttl|dry|dryrun|preview",
            "only advertiser_id and event_time narrow a verdict, so leave that field out"),
    EVENT_TIME(
            "(event|click|clicked|^) ?(time|timestamp|ts|date|datetime|day|at)",
            "give the time of the click as event_time"),
    PUBLIC_REASON("^public ?reason$", "spell it public_reason"),
    REASON("^reason$", "spell it reason"),
    NOTE("", "");

    private static final Pattern WORD_BORDER = Pattern.compile("[^\\p{L}]+|(?<=\\p{Ll})(?=\\p{Lu})");

    private final Pattern words;
    private final String advice;

    StrayField(String words, String advice) {
        this.words = Pattern.compile("\\b(" + words + ")s?\\b");
        this.advice = advice;
    }

    static StrayField of(String name) {
        String spaced = WORD_BORDER.matcher(name).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
        return Arrays.stream(values())
                .filter(kind -> kind.words.matcher(spaced).find())
                .findFirst()
                .orElse(NOTE);
    }

    String refusal(String name) {
        return "a verdict has no field " + Values.quote(name) + "; " + advice;
    }
}
