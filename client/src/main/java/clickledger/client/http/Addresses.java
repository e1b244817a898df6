package clickledger.client.http;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The addresses behind one URL's host name. Connections keep to one of them until it fails. Thread-safe. */
final class Addresses {
    /** A look-up blocks, so it stays off the threads that carry the other nodes' requests. */
    private static final Executor LOOK_UPS = task -> {
        Thread thread = new Thread(task, "clickledger-client-dns");
        thread.setDaemon(true);
        thread.start();
    };

    private final String host;
    private CompletableFuture<List<InetAddress>> lookUp = CompletableFuture.completedFuture(List.of());
    private List<InetAddress> known = List.of();
    private @Nullable InetAddress preferred;

    Addresses(String host) {
        this.host = host;
    }

    /** All of them as they are now, in the order to try. Callers share a look-up that is under way. */
    synchronized CompletableFuture<List<InetAddress>> resolve() {
        if (lookUp.isDone()) {
            lookUp = CompletableFuture.supplyAsync(this::ask, LOOK_UPS).thenApply(this::preferredFirst);
        }
        return lookUp;
    }

    synchronized void prefer(InetAddress address) {
        preferred = address;
    }

    synchronized boolean several() {
        return known.size() > 1;
    }

    /** Whether connections have turned away from this address. */
    synchronized boolean isFormer(@Nullable InetAddress address) {
        return address != null && preferred != null && !address.equals(preferred);
    }

    /** Turns new connections to the address after this one. False if there is no other. */
    synchronized boolean avoid(InetAddress address) {
        if (!several()) {
            return false;
        }
        if (!isFormer(address)) {
            preferred = known.get((known.indexOf(address) + 1) % known.size());
        }
        return true;
    }

    private List<InetAddress> ask() {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized List<InetAddress> preferredFirst(List<InetAddress> all) {
        List<InetAddress> ordered = new ArrayList<>(all);
        Collections.rotate(ordered, -Math.max(0, ordered.indexOf(preferred)));
        known = List.copyOf(ordered);
        return known;
    }
}
