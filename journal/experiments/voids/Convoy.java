package clickledger.client;

import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Convoy WRITERS: each works 30 µs for a request, and all requests are confirmed on the next 10 ms beat, except for one stall that fills the buffer.
 * Prints the thousand requests a second before and after that, and how full the buffer then is. Compile it with SendBuffer.java.
 */
public class Convoy {
    public static void main(String[] args) throws Exception {
        int slots = 40_000;
        var buffer = new SendBuffer(slots);
        var underWay = new ConcurrentLinkedQueue<SendBuffer.Room>();
        var sent = new LongAdder();
        for (int i = Integer.parseInt(args[0]); i > 0; i--) {
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    for (long end = System.nanoTime() + 30_000; System.nanoTime() < end; ) Thread.onSpinWait();
                    underWay.add(buffer.reserve(1));
                    sent.increment();
                }
            });
        }
        for (int second = 0; second < 6; second++) {
            int most = 0;
            for (long end = System.currentTimeMillis() + 1000; System.currentTimeMillis() < end; Thread.sleep(10)) {
                int count = underWay.size();
                most = count;
                for (; second != 2 && count > 0; count--) buffer.release(underWay.remove());
            }
            System.out.printf("%dk (%d%% full)  ", sent.sumThenReset() / 1000, 100 * most / slots);
        }
        System.out.println();
    }
}
