package clickledger.bench.rig;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Ways to slow one process down. Each lasts as long as that process, and leaves nothing behind. */
final class Handicaps {
    private static final int RIVALS = 16;

    private Handicaps() {}

    static void stopFor200MsInEvery300(ProcessHandle node) {
        start("sh", "-c", "while kill -s STOP $0; do sleep 0.2; kill -s CONT $0; sleep 0.1; done 2>&-", pid(node));
    }

    /** Tracing also adds some microseconds to each other system call. */
    static void delayEachSyncBy50Ms(ProcessHandle node) {
        String calls = "fsync,fdatasync";
        Process tracer = start(
                "strace",
                "-fo/dev/null",
                "--quiet=exit",
                "--trace=" + calls,
                "--inject=" + calls + ":delay_exit=50ms",
                "-p",
                pid(node));
        BufferedReader said = tracer.errorReader();
        String first = said.lines().findFirst().orElse("strace has ended");
        if (!first.contains(" attached")) {
            throw new IllegalStateException(first);
        }
        // It names each new thread, and would stop with a full pipe.
        Thread.startVirtualThread(() -> said.lines().forEach(_ -> {}));
    }

    /** It keeps only the last of its cores, and shares that with busy loops. */
    static void starve(ProcessHandle node) {
        String core = Processes.run("taskset", "-cp", pid(node)).strip().replaceAll(".*\\D", "");
        Processes.run("taskset", "-acp", core, pid(node));
        for (int rival = 0; rival < RIVALS; rival++) {
            start("taskset", "-c", core, "sh", "-c", "while kill -0 $0; do :; done 2>&-", pid(node));
        }
    }

    private static String pid(ProcessHandle node) {
        return Long.toString(node.pid());
    }

    private static Process start(String... command) {
        try {
            return new ProcessBuilder(command).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
