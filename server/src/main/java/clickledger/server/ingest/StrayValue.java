package clickledger.server.ingest;

import static java.util.stream.Collectors.toUnmodifiableSet;

import clickledger.server.http.Values;
import java.util.Currency;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the value of an unknown field says about money. A direction's column has any number of names, but few values, so this
 * catches what {@link StrayField} can't. Only a whole value counts, so a sentence is always a note. It is asked of every such field,
 * and so only looks words up.
 */
public enum StrayValue {
    CREDIT("+ c cr crd crdt cred credit credits creditmemo creditnote"
            + " crédit credito crédito kredit haben gutschrift haber avere alacak кредит 贷 貸 贷方 貸方 대변"),
    CHARGE(
            "- \u2212 d db dr dbt dbit deb debit débit debits debitmemo debitnote charge charges surcharge negative minus"
                    + " debito débito debet soll belastung debe dare addebito borç дебет 借 借方 차변"),
    /** It is in a column for debit or credit, but may be either. */
    UNKNOWN_SIDE(""),
    /** It takes something back, so it is neither a credit nor a void. */
    UNDOING("retract retraction unvoid undo revert reverted reinstate reinstated"),
    /** The item itself was taken back, so it is no charge either. */
    RETRACTED("retracted"),
    /** A void reverses a charge, so this speaks only against a credit. */
    REVERSAL("reverse reversed reversal"),
    /** It takes a finding back. A credit may be withdrawn as cash, so this speaks only against a void. */
    WITHDRAWAL(""),
    /** It finds for the click. */
    ACQUITTAL("notfraud nofraud falsepositive"),
    /** A flag that clears the click of one fault, as {@code "ivt": false} does. It may have another. */
    PARTIAL_ACQUITTAL(""),
    /** It finds a fault with the click. */
    CONVICTION("accidental"),
    /** A zero under a fault's bare name. It may be a flag, or one of several scores. */
    ZERO_SCORE(""),
    /** It outweighs a {@link #ZERO_SCORE}, but no flag: its vendor's threshold may be higher. */
    HIGH_SCORE(""),
    /** A number under a bare {@code %} or {@code $}. */
    SHARE(""),
    CURRENCY(""),
    NOTE("");

    /** No longer value is more than a note, but for the time of a retraction. */
    private static final int MAX_CHARACTERS = 24;

    /** With its quotes, and an escape for each character. */
    static final int MAX_JSON_BYTES = 2 + 6 * MAX_CHARACTERS;

    private static final Map<String, StrayValue> BY_WORD = new HashMap<>();
    private static final Set<String> YES = Set.of("true", "yes", "y", "t", "x", "ja", "wahr", "vrai", "verdadero");
    private static final Set<String> NO = Set.of("false", "no", "n", "f", "nein", "falsch", "faux", "falso");

    /** A column of flags that has gaps comes out of pandas as 1.0 and 0.0. */
    private static final Pattern DECIMAL_FLAG = Pattern.compile("[01][.,]0+");

    /** Over the middle of a scale that ends at 1 or at 100. */
    private static final Pattern OVER_HALF =
            Pattern.compile("0[.,](50*[1-9]|[6-9])\\d*|(5[1-9]|[6-9]\\d|100)([.,]\\d+)?");

    /** Programs write a time that is not set as one in the year 1, 1970 or 9999. */
    private static final Pattern NO_DATE = Pattern.compile("([01]\\d|99)\\d\\d-");

    /** As the name of a number, these mean other things, such as a conversion rate. */
    private static final Set<String> ABBREVIATIONS = Set.of("c", "d", "cr", "db");

    /** These are as often evidence, as in {@code captcha: valid}, so they count only under a name for the finding. */
    private static final Set<String> HONEST = Set.of("valid", "legit", "legitimate", "clean", "genuine", "human");

    private static final Set<String> FINDINGS = Set.of("verdict", "decision", "classification", "label", "outcome");
    private static final Set<String> STANDINGS = Set.of("status", "state", "verdictstatus", "voidstatus");
    private static final Set<String> GUILT = Set.of("fraud", "fraudulent", "invalid", "ivt");

    /** These convict if they are set, but a click that is none of them is not cleared by that. */
    private static final Set<String> FAULTS = Set.of("bot", "farm", "clickfarm");

    private static final Set<String> CURRENCY_CODES = Currency.getAvailableCurrencies().stream()
            .map(Currency::getCurrencyCode)
            .collect(toUnmodifiableSet());
    private static final Pattern COSTS_CURRENCY =
            Pattern.compile("(cost|cpc|charge|billing)?(iso)?(currency|curr?|ccy)(iso)?(code|cd)?");

    static {
        for (StrayValue meaning : values()) {
            Stream.of(meaning.words.split(" ", -1))
                    .filter(word -> !word.isEmpty())
                    .forEach(word -> BY_WORD.put(word, meaning));
        }
    }

    private final String words;

    StrayValue(String words) {
        this.words = words;
    }

    /** The text is a string's content, or how a number or a boolean is written. */
    public static StrayValue of(String name, String text) {
        String key = word(name);
        if (Withdrawals.isTimeOfOne(key, text)) {
            return key.contains("retract") ? RETRACTED : WITHDRAWAL;
        }
        if (text.isEmpty() || text.length() > MAX_CHARACTERS || name.equalsIgnoreCase("note")) {
            return NOTE;
        }
        if (name.length() == 1
                && (name.equals("%") || Character.getType(name.charAt(0)) == Character.CURRENCY_SYMBOL)) {
            return SHARE;
        }
        String word = text.length() == 1 ? text.toLowerCase(Locale.ROOT) : word(text);
        StrayValue meaning = ofWord(name, text, word);
        if (word.isEmpty() || (meaning != NOTE && meaning != CREDIT && meaning != CHARGE)) {
            return meaning;
        }
        StrayValue side = LedgerSides.of(name, word);
        return side == CREDIT || side == CHARGE || meaning == NOTE ? side : meaning;
    }

    private static StrayValue ofWord(String name, String text, String word) {
        if (!word.isEmpty() && Character.isDigit(word.charAt(0))) {
            return ofNumber(name, text.strip(), word);
        }
        if (YES.contains(word) || NO.contains(word)) {
            return ofFlag(subject(name), YES.contains(word));
        }
        if (HONEST.contains(word) && FINDINGS.contains(subject(name))) {
            return ACQUITTAL;
        }
        if (Withdrawals.WORDS.contains(word) && namesAStanding(subject(name))) {
            return WITHDRAWAL;
        }
        if (word.equals("-") && !namesASign(subject(name))) {
            return NOTE;
        }
        return BY_WORD.getOrDefault(word, isCurrency(name, text) ? CURRENCY : NOTE);
    }

    /** A score, such as -1 or 1%, is no flag. But any number or date under a name such as {@code retracted} or {@code Soll} says that. */
    private static StrayValue ofNumber(String name, String number, String word) {
        String subject = subject(name);
        if (word.equals("0")
                || number.equals("1")
                || DECIMAL_FLAG.matcher(number).matches()) {
            boolean isSet = word.charAt(0) == '1';
            return !isSet && GUILT.contains(word(name)) ? ZERO_SCORE : ofFlag(subject, isSet);
        }
        if (namesAFault(subject)) {
            return OVER_HALF.matcher(number).matches() ? HIGH_SCORE : NOTE;
        }
        if (ABBREVIATIONS.contains(subject) || word.chars().noneMatch(c -> c >= '1' && c <= '9')) {
            return NOTE;
        }
        StrayValue named = BY_WORD.getOrDefault(subject, NOTE);
        return switch (named) {
            case CREDIT, CHARGE -> number.startsWith("-") ? UNKNOWN_SIDE : named;
            case UNDOING, RETRACTED -> NO_DATE.matcher(number).lookingAt() ? NOTE : named;
            default -> NOTE;
        };
    }

    private static boolean namesAStanding(String subject) {
        return FINDINGS.contains(subject) || STANDINGS.contains(subject);
    }

    /** Elsewhere a dash stands for an empty value. */
    private static boolean namesASign(String subject) {
        return subject.isEmpty() || subject.endsWith("sign") || subject.contains("minus");
    }

    private static boolean isCurrency(String name, String text) {
        return (CURRENCY_CODES.contains(text) && !text.equals("ALL")) || isCostsCurrency(name, text);
    }

    /** Of a click's unknown fields, only such a one counts. */
    static boolean isCostsCurrency(String name, String text) {
        return text.length() <= MAX_CHARACTERS && namesCostsCurrency(name) && CurrencyNames.codeOf(text) != null;
    }

    /** A flag's name is its value, as in {@code debit_flag} and {@code is_fraud}. */
    private static StrayValue ofFlag(String subject, boolean isSet) {
        if (!isSet) {
            return GUILT.contains(subject) ? PARTIAL_ACQUITTAL : NOTE;
        }
        if (namesAFault(subject)) {
            return CONVICTION;
        }
        if (Withdrawals.WORDS.contains(subject)) {
            return WITHDRAWAL;
        }
        if (HONEST.contains(subject)) {
            return subject.equals("human") ? PARTIAL_ACQUITTAL : ACQUITTAL;
        }
        return subject.length() > 1 ? BY_WORD.getOrDefault(subject, NOTE) : NOTE;
    }

    private static boolean namesAFault(String subject) {
        return GUILT.contains(subject) || FAULTS.contains(subject);
    }

    private static String subject(String name) {
        String word = word(name);
        int end = word.length() - (word.endsWith("flag") ? 4 : word.endsWith("indicator") ? 9 : 0);
        return word.substring(word.startsWith("is") ? 2 : 0, end);
    }

    /** Its letters and digits, in lower case. */
    static String word(String text) {
        StringBuilder word = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i++) {
            if (Character.isLetterOrDigit(text.charAt(i))) {
                word.append(Character.toLowerCase(text.charAt(i)));
            }
        }
        return word.toString();
    }

    /** A click's other currencies, such as {@code user_currency} or a product's {@code price_currency}, say nothing of its cost. */
    public static boolean namesCostsCurrency(String name) {
        String word = word(name);
        return (word.contains("cur") || word.contains("ccy"))
                && COSTS_CURRENCY.matcher(word).matches();
    }

    public boolean agreesWith(long amountMicros) {
        return this == (amountMicros < 0 ? CHARGE : CREDIT);
    }

    public boolean contradicts(long amountMicros) {
        return this == SHARE
                || this == UNKNOWN_SIDE
                || this == RETRACTED
                || (amountMicros < 0 ? this == CREDIT : this == CHARGE || this == UNDOING || this == REVERSAL);
    }

    /** Beside the meanings of all of the item's unknown fields. */
    public boolean contradictsAVoid(Set<StrayValue> said) {
        return this == UNDOING
                || this == RETRACTED
                || this == WITHDRAWAL
                || this == ACQUITTAL
                || this == SHARE
                || (this == PARTIAL_ACQUITTAL && !said.contains(CONVICTION))
                || (this == ZERO_SCORE && !said.contains(CONVICTION) && !said.contains(HIGH_SCORE));
    }

    public static String refusalOfCredit(String shownName, String text, long amountMicros) {
        return shownName + " is " + text + ", but amount_micros is " + amountMicros
                + ", which alone counts, and is positive for a credit and negative for a charge; if that field is only a note,"
                + " call it note";
    }

    public static String refusalOfVoid(String name, String text) {
        return Values.quote(name) + " is " + Values.quote(text)
                + ", but this would void the whole click; to take a void back,"
                + " set action to retract, and if that field is only a note, call it note";
    }
}
