package clickledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Random;

/** Damages bytes, with a liking for those that mean something to JSON and HTTP. */
public final class Mutator {
    private static final List<String> PIECES = List.of(
            "\"",
            "\\",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            " ",
            "-",
            "+",
            ".",
            "e",
            "0",
            "9",
            "60",
            "Z",
            "%",
            "/",
            "null",
            "\\u0000",
            "\\ud800",
            "\r\n",
            "\n",
            "\0",
            "99999999999999999999");

    private Mutator() {}

    public static byte[] damage(byte[] sound, Random random) {
        StringBuilder bytes = new StringBuilder(new String(sound, ISO_8859_1));
        for (int edits = 1 + random.nextInt(2); edits > 0 && !bytes.isEmpty(); edits--) {
            int at = random.nextInt(bytes.length());
            int end = Math.min(bytes.length(), at + 1 + random.nextInt(12));
            String piece = PIECES.get(random.nextInt(PIECES.size()));
            switch (random.nextInt(7)) {
                case 0 -> bytes.setCharAt(at, (char) random.nextInt(256));
                case 1 -> bytes.setCharAt(at, (char) (bytes.charAt(at) ^ 1 << random.nextInt(8)));
                case 2 -> bytes.insert(at, piece);
                case 3 -> bytes.replace(at, at + 1, piece);
                case 4 -> bytes.delete(at, end);
                case 5 -> bytes.insert(at, bytes.substring(at, end));
                default -> bytes.deleteCharAt(at);
            }
        }
        return bytes.toString().getBytes(ISO_8859_1);
    }
}
