package clickledger.cluster.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A name server that takes as long as a test wants over one name, and leaves all others to the system. */
public final class SlowNames extends InetAddressResolverProvider {
    static final String NAME = "slow.invalid";
    static final CompletableFuture<Void> ASKED = new CompletableFuture<>();
    static final CompletableFuture<InetAddress> ANSWER = new CompletableFuture<>();

    @Override
    public InetAddressResolver get(Configuration system) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                if (!host.equals(NAME)) {
                    return system.builtinResolver().lookupByName(host, policy);
                }
                ASKED.complete(null);
                return Stream.of(ANSWER.join());
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return system.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "slow names";
    }
}
