package clickledger.testkit;

import java.util.List;
import java.util.Locale;

/**
 * Texts as senders write them: families of long names that differ in a few characters. A weak hash, a compared prefix or a
 * cut at a byte takes some of them for each other. Different numbers give different texts.
 */
public final class SenderTexts {
    /** Each takes two numbers. Most put their last digits at the ends of 8-byte words, which a word-wise hash mixes least. */
    private static final List<String> ASCII = List.of(
            "site-%03d/slot-%02d",
            "pub-%04d/slot-%02d",
            "%08d%08d",
            "batch %02d rule %02d",
            "https://news.example/2027/a-%04d?utm_src=%07d",
            "0194f6c2-7a10-7cc3-98c4-dc0c%04d00%06d",
            "it's \"%d\", 100%%_\\ ${id} %d ",
            "=".repeat(110) + "%d-%d");

    private static final List<String> OTHER = List.of(
            "\u0440\u0435\u043a%02d/\u0441\u043b\u043e%d",
            "\u5e83\u544a%02d\u67a0\u756a%02d",
            "\u0625\u0639\u0644\u0627\u0646 %d \u200f%d",
            "caf\u00e9 %d-%d",
            "cafe\u0301 %d-%d",
            "\ud83d\udc4d\ud83c\udffd%d\ud83e\udd16%d",
            "line %d\r\n\tnul\0%d");

    private SenderTexts() {}

    /** Printable ASCII of up to 128 characters, so it will do for a click id. */
    public static String id(int number) {
        return of(ASCII, number);
    }

    /** Up to 128 characters of any script. */
    public static String text(int number) {
        return of(number % 2 == 0 ? ASCII : OTHER, number / 2);
    }

    private static String of(List<String> families, int number) {
        int member = number / families.size();
        return String.format(Locale.ROOT, families.get(number % families.size()), member / 10, member % 10);
    }
}
