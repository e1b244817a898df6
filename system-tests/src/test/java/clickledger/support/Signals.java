package clickledger.support;

import clickledger.faults.clients.RecoveryWait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The signals that Java can't send. */
public final class Signals {
    private Signals() {}

    /**
     * Returns once every thread has stopped. The kernel hands the signal to one thread, and the others run on until that one gets a
     * core. Even then, each first finishes its system call.
     */
    public static void pause(ProcessHandle process) throws IOException {
        send("STOP", process);
        RecoveryWait.until("all threads of process " + process.pid() + " have stopped", () -> hasStopped(process));
    }

    public static void send(String signal, ProcessHandle process) throws IOException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start();
        if (kill.onExit().join().exitValue() != 0) {
            throw new IOException("could not send " + signal + " to process " + process.pid());
        }
    }

    /** Throws if a thread ends meanwhile. */
    private static boolean hasStopped(ProcessHandle process) throws IOException {
        Path folder = Path.of("/proc", Long.toString(process.pid()), "task");
        String[] threads = folder.toFile().list();
        if (threads == null) {
            throw new AssertionError("process " + process.pid() + " has exited");
        }
        for (String thread : threads) {
            if (!Files.readAllLines(folder.resolve(thread).resolve("status")).contains("State:\tT (stopped)")) {
                return false;
            }
        }
        return true;
    }
}
