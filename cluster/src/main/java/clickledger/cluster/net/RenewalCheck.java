package clickledger.cluster.net;

import clickledger.cluster.config.ConfigException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses certificates that load, but would cut a serving node off. Those in use stand for what its peers and clients accept. A start
 * has nothing to compare with or to keep, so a restart overrules this.
 */
record RenewalCheck(Certificates old, String host, Instant now) {
    private static final String SERVER_PURPOSE = "1.3.6.1.5.5.7.3.1";

    void require(Certificates renewed) {
        for (PemFile file : renewed.sources().all()) {
            refuseIf(file.isCutOff() && !old.sources().all().contains(file), file + " is only partly written");
        }
        requireForPeers(renewed);
        Certificates.Pair clients = renewed.sources().clients();
        if (clients != null && !renewed.shownToClients().equals(old.shownToClients())) {
            try {
                requireForClients(renewed.shownToClients(), clients.chain());
            } catch (CertificateParsingException e) {
                throw new ConfigException(clients.chain() + " has a bad extension: " + e.getMessage());
            }
        }
    }

    private void requireForPeers(Certificates renewed) {
        PemFile authorities = renewed.sources().authorities();
        PemFile own = renewed.sources().peers().chain();
        if (!renewed.shownToPeers().equals(old.shownToPeers())) {
            requireCurrent(renewed.shownToPeers(), own);
        }
        refuseIf(
                renewed.signer().isEmpty(),
                "no authority in " + authorities + " has signed " + own + " for a server and a client");
        // A node that started with files which don't go together shows nothing about its peers.
        if (old.signer().isPresent()) {
            refuseIf(
                    PeerTrust.signerAmong(old.authorities(), renewed.shownToPeers())
                            .isEmpty(),
                    own + " is of an authority that is new to this node; first add that to ca.pem on every node");
            refuseIf(
                    PeerTrust.signerAmong(renewed.authorities(), old.shownToPeers())
                            .isEmpty(),
                    authorities + " lacks the authority of the certificate in use; first renew that on every node");
        }
    }

    private void requireForClients(List<X509Certificate> chain, PemFile file) throws CertificateParsingException {
        requireCurrent(chain, file);
        X509Certificate own = chain.getFirst();
        List<String> purposes = own.getExtendedKeyUsage();
        refuseIf(purposes != null && !purposes.contains(SERVER_PURPOSE), file + " is not for a server");

        List<String> names = names(own);
        List<String> oldNames = names(old.shownToClients().getFirst());
        List<String> dialled = covers(oldNames, host) ? List.of(host) : oldNames;
        refuseIf(
                !dialled.isEmpty() && dialled.stream().noneMatch(name -> covers(names, name)),
                file + " is for " + names + ", and not for " + dialled);

        boolean needsIssuer = old.shownToClients().stream()
                .filter(each -> !each.getSubjectX500Principal().equals(each.getIssuerX500Principal()))
                .anyMatch(each -> each.getSubjectX500Principal().equals(own.getIssuerX500Principal()));
        refuseIf(needsIssuer && chain.size() == 1, file + " lacks the certificate of " + own.getIssuerX500Principal());
    }

    private void requireCurrent(List<X509Certificate> chain, PemFile file) {
        String problem = Certificates.whyOutOfDate(chain, now);
        refuseIf(problem != null, "the certificate in " + file + " " + problem);
    }

    private static List<String> names(X509Certificate certificate) throws CertificateParsingException {
        return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                .flatMap(Collection::stream)
                .map(typeAndName -> typeAndName.get(1))
                .filter(String.class::isInstance)
                .map(String.class::cast)
                .toList();
    }

    private static boolean covers(List<String> names, String wanted) {
        String wildcard = wanted.replaceFirst("^[^.]+", "*");
        return names.stream().anyMatch(name -> name.equalsIgnoreCase(wanted) || name.equalsIgnoreCase(wildcard));
    }

    private static void refuseIf(boolean isWrong, String why) {
        if (isWrong) {
            throw new ConfigException(why);
        }
    }
}
