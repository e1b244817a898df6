import java.io.*;
import java.net.*;
import java.nio.charset.StandardCharsets;

/** Three stub nodes from the given port, which give routes and accept every click at once. */
void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[0]);
    for (int node = 1; node <= 3; node++) {
        String routes = """
                {"node":%d,"nodes":[{"id":1,"url":"http://127.0.0.1:%d","state":"ready"},{"id":2,"url":"http://127.0.0.1:%d","state":"ready"},
                {"id":3,"url":"http://127.0.0.1:%d","state":"ready"}],"advertisers":[],
                "clicks":[{"from":0,"node":1},{"from":1431655765,"node":2},{"from":2863311530,"node":3}]}""".formatted(node, port, port + 1, port + 2);
        ServerSocket server = new ServerSocket(port + node - 1, 4096, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().start(() -> {
            try {
                while (true) {
                    Socket socket = server.accept();
                    Thread.ofVirtual().start(() -> serve(socket, routes));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}

void serve(Socket socket, String routes) {
    try (socket) {
        socket.setTcpNoDelay(true);
        InputStream in = new BufferedInputStream(socket.getInputStream(), 1024);
        byte[] body = new byte[0];
        while (true) {
            StringBuilder head = new StringBuilder();
            for (int last = 0; last != 0x0d0a0d0a; ) {
                int next = in.read();
                if (next < 0) return;
                head.append((char) next);
                last = last << 8 | next;
            }
            int at = head.indexOf("content-length: ") + 16;
            int length = Integer.parseInt(head, at, head.indexOf("\r", at), 10);
            if (body.length < length) body = new byte[2 * length];
            in.readNBytes(body, 0, length);
            String text = new String(body, 0, length, StandardCharsets.ISO_8859_1);
            int items = 0;
            for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', end + 1)) items++;
            boolean isRoutes = head.indexOf("/v1/routes") > 0;
            String answer = isRoutes ? routes : "{\"accepted\":" + items + ",\"duplicate\":0,\"rejected\":0,\"retry\":0,\"results\":[]}";
            int status = head.indexOf("/v1/status") > 0 ? 404 : 200;
            socket.getOutputStream().write(("HTTP/1.1 " + status + " OK\r\ncontent-length: " + answer.length() + "\r\n\r\n" + answer).getBytes());
        }
    } catch (IOException closed) {
        // The sender has gone.
    }
}
