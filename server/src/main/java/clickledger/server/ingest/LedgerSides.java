package clickledger.server.ingest;

import static clickledger.server.ingest.StrayValue.CHARGE;
import static clickledger.server.ingest.StrayValue.CREDIT;
import static clickledger.server.ingest.StrayValue.NOTE;
import static clickledger.server.ingest.StrayValue.UNKNOWN_SIDE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the codes with which ledgers mark a debit or a credit. A code such as {@code S} is also a size, and Spanish for yes, so it
 * counts only under a name that says what it is. There, a value that is not understood is never taken for a note.
 */
final class LedgerSides {
    private record Sides(String debit, String credit) {
        /** A side may be cut down to its initial. */
        StrayValue of(String word) {
            return debit.startsWith(word) ? CHARGE : credit.startsWith(word) ? CREDIT : UNKNOWN_SIDE;
        }
    }

    /** Each has its debit first. */
    private static final String PAIRS =
            "debit/credit débit/crédit debito/credito débito/crédito dr/cr db/cr d/c soll/haben s/h"
                    + " debe/haber d/h dare/avere d/a debet/kredit debet/credit debit/kredit d/k af/bij wn/ma winien/ma borç/alacak"
                    + " cargo/abono дебет/кредит дт/кт 借/贷 借/貸 借方/贷方 借方/貸方 차변/대변";

    /** By the two sides, joined in either order. */
    private static final Map<String, Sides> BY_NAME = new HashMap<>();

    private static final List<String> ENDINGS =
            List.of("indicator", "ind", "flag", "kennzeichen", "kennz", "kzg", "kz", "标志", "方向", "区分");

    /** Each company can define its own, so no value tells the side. */
    private static final Set<String> POSTING_KEYS =
            Set.of("postingkey", "pstky", "bschl", "buchungsschlüssel", "buchungsschluessel");

    /** Pairs of letters that are common in notes: yes and no in several languages, and a test's groups. */
    private static final Set<String> OTHER_CHOICES =
            Set.of("yn", "ny", "jn", "sn", "on", "tf", "na", "ab", "sino", "síno");

    static {
        for (String pair : PAIRS.split(" ", -1)) {
            String[] words = pair.split("/", -1);
            Sides sides = new Sides(words[0], words[1]);
            BY_NAME.put(sides.debit + sides.credit, sides);
            BY_NAME.put(sides.credit + sides.debit, sides);
        }
    }

    private LedgerSides() {}

    /** @param word the value, as a {@link StrayValue#word} that is not empty */
    static StrayValue of(String name, String word) {
        int slash = name.indexOf('/');
        if (slash >= 0) {
            return ofChoice(wordBeside(name, slash, -1), wordBeside(name, slash, 1), word);
        }
        String key = StrayValue.word(name);
        String stem = withoutEnding(key);
        Sides sides = BY_NAME.get(stem);
        if (sides == null) {
            return POSTING_KEYS.contains(key) ? UNKNOWN_SIDE : NOTE;
        }
        // Two letters alone may be anything, as DC is a data centre.
        return key.length() == 2 && sides.of(word) == UNKNOWN_SIDE ? NOTE : sides.of(word);
    }

    /** Ledgers of all languages head that column with their two abbreviations, so an unknown pair is suspect too. */
    private static StrayValue ofChoice(String first, String second, String word) {
        Sides sides = BY_NAME.get(first + second);
        if (sides != null) {
            return sides.of(word);
        }
        boolean isAbbreviated = Math.max(first.length(), second.length()) <= 2;
        boolean isChosen = word.equals(first) || word.equals(second);
        return isAbbreviated && isChosen && !OTHER_CHOICES.contains(first + second) ? UNKNOWN_SIDE : NOTE;
    }

    private static String wordBeside(String name, int slash, int step) {
        int at = slash + step;
        for (boolean inWord = false; at >= 0 && at < name.length(); at += step) {
            boolean isLetter = Character.isLetter(name.charAt(at));
            if (inWord && !isLetter) {
                break;
            }
            inWord = isLetter;
        }
        return StrayValue.word(step < 0 ? name.substring(at + 1, slash) : name.substring(slash, at));
    }

    private static String withoutEnding(String key) {
        for (String ending : ENDINGS) {
            if (key.endsWith(ending)) {
                return key.substring(0, key.length() - ending.length());
            }
        }
        return key;
    }
}
