import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.charset.StandardCharsets;
import java.util.*;

/**
 * Stub.java PORT REQUESTS_A_SECOND: three ports that take requests of 100 clicks at a fixed rate on one core, and refuse what would wait over 80 ms.
 * Drive it with {@code clickledger bench --url ... --clicks-only --uneven --rate 6000000 --threads 6 --buffer 700}.
 */
public class Stub {
    static class Link {
        SocketChannel socket;
        int unreadBytes;
        long dueNs;
    }

    static ByteBuffer answer(String status, String headers, String body) {
        byte[] all = ("HTTP/1.1 " + status + "\r\ncontent-type: application/json\r\n" + headers + "content-length: " + body.length() + "\r\n\r\n" + body).getBytes();
        return ByteBuffer.allocateDirect(all.length).put(all).flip();
    }

    public static void main(String[] args) throws Exception {
        Selector selector = Selector.open();
        for (int i = 0; i < 3; i++)
            ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0]) + i), 4096).configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        ByteBuffer taken = answer("200 OK", "", "{\"accepted\":97,\"duplicate\":3,\"rejected\":0,\"retry\":0,\"results\":["
                + "{\"index\":1,\"status\":\"duplicate\"},{\"index\":2,\"status\":\"duplicate\"},{\"index\":3,\"status\":\"duplicate\"}]}");
        ByteBuffer[] refused = new ByteBuffer[9];
        Arrays.setAll(refused, i -> answer("429 Too Many Requests", "retry-after: " + (i + 1) + "\r\n", "{\"code\":\"overloaded\",\"detail\":\"the cluster is at its capacity\"}"));
        ByteBuffer read = ByteBuffer.allocateDirect(1 << 16);
        byte[] start = new byte[400];
        ArrayDeque<Link> queue = new ArrayDeque<>();
        long gapNs = (long) (1e9 / Double.parseDouble(args[1])), freeNs = 0, refusals = 0;
        while (true) {
            Thread.sleep(2);
            selector.selectNow();
            for (SelectionKey key : selector.selectedKeys()) {
                try {
                    if (key.isAcceptable()) {
                        for (Link link = new Link(); (link.socket = ((ServerSocketChannel) key.channel()).accept()) != null; link = new Link())
                            link.socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, link);
                        continue;
                    }
                    Link link = (Link) key.attachment();
                    int bytes = link.socket.read(read.clear());
                    if (bytes < 0) throw new IOException("closed");
                    if (link.unreadBytes == 0) {
                        read.get(0, start);
                        String head = new String(start, 0, Math.min(bytes, start.length), StandardCharsets.ISO_8859_1).toLowerCase();
                        if (head.startsWith("get")) {
                            link.socket.write(taken.rewind());
                            continue;
                        }
                        int at = head.indexOf("content-length: ") + 16;
                        link.unreadBytes = Integer.parseInt(head.substring(at, head.indexOf('\r', at))) + head.indexOf("\r\n\r\n") + 4;
                    }
                    if ((link.unreadBytes -= bytes) > 0) continue;
                    long nowNs = System.nanoTime();
                    if (freeNs - nowNs > 80e6) {
                        link.socket.write(refused[(int) (refusals++ % refused.length)].rewind());
                    } else {
                        freeNs = Math.max(freeNs, nowNs) + gapNs;
                        link.dueNs = freeNs + 10_000_000;
                        queue.add(link);
                    }
                } catch (IOException gone) {
                    key.channel().close();
                }
            }
            selector.selectedKeys().clear();
            while (!queue.isEmpty() && queue.peek().dueNs < System.nanoTime()) {
                try {
                    queue.poll().socket.write(taken.rewind());
                } catch (IOException gone) {
                    // Its next read closes it.
                }
            }
        }
    }
}
