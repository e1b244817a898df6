package clickledger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Tells a caller that speaks plain HTTP to a TLS port what is wrong. The status is 503, since log shippers drop what gets a 400.
 * The rest of its request is discarded until it closes or the handshake's time is up: closing now would reset the answer away.
 */
final class HttpsOnly extends ChannelInboundHandlerAdapter {
    private static final byte[] PROBLEM = Json.write(new Problem.ProblemDocument(
            "about:blank",
            "Service Unavailable",
            503,
            "https_only",
            "this port speaks HTTPS, so begin its URL with https://"));
    private static final byte[] HEAD =
            ("HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: 1\r\ncontent-type: "
                            + Problem.CONTENT_TYPE + "\r\ncontent-length: " + PROBLEM.length + "\r\n\r\n")
                    .getBytes(US_ASCII);

    private boolean hasAnswered;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!hasAnswered && !beginsLikeAMethod(bytes)) {
            context.pipeline().remove(this);
            context.fireChannelRead(bytes);
            return;
        }
        bytes.release();
        if (!hasAnswered) {
            hasAnswered = true;
            var _ = context.writeAndFlush(Unpooled.wrappedBuffer(HEAD, PROBLEM));
        }
    }

    private static boolean beginsLikeAMethod(ByteBuf bytes) {
        byte first = bytes.getByte(bytes.readerIndex());
        return first >= 'A' && first <= 'Z';
    }
}
