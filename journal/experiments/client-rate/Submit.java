import clickledger.client.*;
import java.time.Instant;
import java.util.concurrent.atomic.LongAdder;

/** Submits clicks from one thread as fast as the nodes at these URLs confirm them, and prints the whole process's CPU a click. */
void main(String[] urls) {
    byte[] id = "0194f6c2-7d1e-4c3a-9b2f-000000000000".getBytes();
    LongAdder confirmed = new LongAdder();
    try (var client = ClickLedgerClient.to(urls).open()) {
        long number = 0;
        for (int round = 0; round < 4; round++) {
            long startNs = System.nanoTime(), cpuNs = cpuNs();
            Instant now = Instant.now();
            for (int i = 0; i < 5_000_000; i++, number++) {
                for (int digit = 0; digit < 8; digit++) id[35 - digit] = (byte) ('a' + (number >> 4 * digit & 15));
                var click = new Click(new String(id), 100_000 + number % 400_000, 1 + number * 31 % 3_000_000, now, 250_000, "pub-88");
                client.submit(click).thenAccept(outcome -> confirmed.add(outcome.confirmed() ? 1 : 0));
            }
            client.flush();
            long clicks = confirmed.sumThenReset();
            System.out.printf("%,d clicks/s at %d ns%n", clicks * 1_000_000_000 / (System.nanoTime() - startNs), (cpuNs() - cpuNs) / clicks);
        }
    }
}

long cpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
}
