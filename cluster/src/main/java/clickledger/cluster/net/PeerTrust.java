package clickledger.cluster.net;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts the certificates of the cluster's authority, even if this node's wall clock is years off. A certificate that it
 * is shown has been issued, and a clock by which the node's own has expired can't judge another's.
 */
record PeerTrust(List<X509Certificate> authorities, X509Certificate own, InstantSource wallClock)
        implements X509TrustManager {
    /** The authority by which a peer would accept that chain at both ends of a connection, while it is valid. */
    static Optional<X509Certificate> signerAmong(List<X509Certificate> authorities, List<X509Certificate> chain) {
        Instant valid = Collections.max(
                chain.stream().map(each -> each.getNotBefore().toInstant()).toList());
        return authorities.stream()
                .filter(authority -> new PeerTrust(List.of(authority), chain.getFirst(), InstantSource.fixed(valid))
                        .accepts(chain.toArray(X509Certificate[]::new)))
                .findFirst();
    }

    private boolean accepts(X509Certificate[] chain) {
        try {
            // TLS 1.3 names no kind of key exchange.
            checkClientTrusted(chain, "UNKNOWN");
            checkServerTrusted(chain, "UNKNOWN");
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        judgeOf(chain[0]).checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        judgeOf(chain[0]).checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }

    private X509TrustManager judgeOf(X509Certificate peer) throws CertificateException {
        Instant now = wallClock.instant();
        Instant issued = peer.getNotBefore().toInstant();
        boolean clockIsOff =
                now.isBefore(issued) || now.isAfter(own.getNotAfter().toInstant());
        try {
            PKIXBuilderParameters parameters = new PKIXBuilderParameters(
                    authorities.stream()
                            .map(each -> new TrustAnchor(each, null))
                            .collect(Collectors.toSet()),
                    null);
            parameters.setRevocationEnabled(false);
            parameters.setDate(Date.from(clockIsOff ? issued : now));
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(new CertPathTrustManagerParameters(parameters));
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new CertificateException(e);
        }
    }
}
