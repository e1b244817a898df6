package clickledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Whatever bytes come, in whatever pieces, Netty's decoder alone makes the same requests of them. */
class RequestDecoderTest {
    private static final String USUAL =
            "POST /v1/clicks HTTP/1.1\r\nHost: x\r\nContent-Length: #\r\nAuthorization: Bearer a\r\n\r\n";
    private static final List<String> HEADS = List.of(
            USUAL,
            USUAL.replace("Bearer a", "Bearer b"),
            USUAL.replace("clicks", "verdicts?x=1"),
            USUAL.replace("1.1", "1.0"),
            USUAL.replace("POST", "GET"),
            USUAL.replace("Content-Length: #", "content-length:#"),
            USUAL.replace("#", "00#"),
            USUAL.replace("#", "0000000#"),
            USUAL.replace("#", "# "),
            USUAL.replace("#", "#\r\n "),
            USUAL.replace("#", "#\r\nContent-Length: #"),
            USUAL.replace("#", "#\r\nTransfer-Encoding: chunked"),
            USUAL.replace("Content-Length: #", "Transfer-Encoding: chunked"),
            USUAL.replace("Host: x", "Host: x\r\n content-length: #"),
            USUAL.replace("Host: x", "X-Content-Length: 7"),
            USUAL.replace("Host: x", "Expect: 100-continue\r\nConnection: close"),
            "\r\n" + USUAL);

    private final KnownHead.Table heads = new KnownHead.Table();
    private int repeats;

    @Test
    void everyHeadAfterTheFirstIsARepeatWithItsOwnLength() {
        String requests = request(USUAL, "a".repeat(9)) + request(USUAL, "b".repeat(100_000)) + request(USUAL, "c");

        String decoded = decode(new RequestDecoder(heads, () -> {}), requests.getBytes(ISO_8859_1), 0);

        assertThat(repeats).isEqualTo(2);
        assertThat(decoded).isEqualTo(decode(new HttpRequestDecoder(), requests.getBytes(ISO_8859_1), 0));
    }

    @Test
    void oddAndDamagedRequestsGiveWhatNettyGives() {
        int seeds = Integer.getInteger("fuzz.seeds", 10_000);
        for (int seed = 1; seed <= seeds; seed++) {
            Random random = new Random(seed);
            StringBuilder requests = new StringBuilder();
            String head = USUAL;
            for (int i = 0; i < 6; i++) {
                head = random.nextInt(3) == 0 ? HEADS.get(random.nextInt(HEADS.size())) : head;
                // A body that looks like a request would show any disagreement about its end.
                String body = request(USUAL, "x").substring(0, random.nextInt(USUAL.length() + 2));
                requests.append(request(head, body));
            }
            byte[] sound = requests.toString().getBytes(ISO_8859_1);
            byte[] bytes = seed % 2 == 0 ? sound : Mutator.damage(sound, random);

            assertThat(decode(new RequestDecoder(heads, () -> {}), bytes, seed))
                    .as("seed %d", seed)
                    .isEqualTo(decode(new HttpRequestDecoder(), bytes, seed));
        }
        assertThat(repeats).isGreaterThan(seeds / 2);
    }

    private static String request(String head, String body) {
        boolean chunked = head.contains("chunked");
        return head.replace("#", "" + body.length())
                + (chunked ? Integer.toHexString(body.length()) + "\r\n" + body + "\r\n0\r\n\r\n" : body);
    }

    /** The seed cuts the bytes into pieces; 0 leaves them whole. */
    private String decode(ChannelHandler decoder, byte[] bytes, int seed) {
        Random random = new Random(seed);
        EmbeddedChannel channel = new EmbeddedChannel(decoder);
        for (int at = 0, length; at < bytes.length; at += length) {
            length = seed == 0 ? bytes.length : Math.min(bytes.length - at, 1 + random.nextInt(500));
            channel.writeInbound(Unpooled.copiedBuffer(bytes, at, length));
        }
        channel.finish();
        StringBuilder seen = new StringBuilder();
        for (HttpObject part = channel.readInbound(); part != null; part = channel.readInbound()) {
            seen.append(describe(part));
            ReferenceCountUtil.release(part);
        }
        return seen.toString();
    }

    private String describe(HttpObject part) {
        if (part.decoderResult().isFailure()) {
            return "<failed>";
        }
        if (part instanceof HttpRequest head) {
            repeats += head instanceof KnownHead.Repeat ? 1 : 0;
            return List.of(
                            head.method(),
                            head.uri(),
                            head.protocolVersion(),
                            KnownHead.contentLength(head),
                            head.headers()
                                    .copy()
                                    .remove(HttpHeaderNames.CONTENT_LENGTH)
                                    .entries())
                    .toString();
        }
        return ((HttpContent) part).content().toString(ISO_8859_1) + (part instanceof LastHttpContent ? "<end>" : "");
    }
}
