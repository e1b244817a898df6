package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.net.Certificates;
import clickledger.cluster.net.PemFile;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's own certificate authority, in its admin folder. Its key stays with the operator, who needs it to add a node. While it is
 * replaced there are two, and the old one signs until {@link #signWithNewest}.
 */
public final class CertificateAuthority {
    private static final String KEY_FILE = "ca.key";
    private static final String NEXT_KEY_FILE = "next-ca.key";
    private static final Duration LIFETIME = Duration.ofDays(20 * 365);
    private static final int SERIAL_BITS = 127;

    private final Path adminDir;
    private final String subject;

    CertificateAuthority(Path adminDir, String clusterId) {
        this.adminDir = adminDir;
        subject = "CN=clickledger " + clusterId;
    }

    void create() throws IOException {
        append(List.of(), subject, KEY_FILE);
    }

    /** The older comes first. The file may also list the issuer of an {@code http.certificate}, which no node must trust. */
    public List<X509Certificate> certificates() {
        List<X509Certificate> own = listed().stream()
                .filter(each -> each.getSubjectX500Principal().getName().startsWith(subject))
                .toList();
        if (own.isEmpty()) {
            throw new ConfigException(listFile() + " has no authority of this cluster; copy it from a node");
        }
        return own;
    }

    public X509Certificate signer() {
        return successorWaits() ? certificates().getFirst() : certificates().getLast();
    }

    public boolean hasKey() {
        return Files.exists(adminDir.resolve(KEY_FILE));
    }

    /** Makes a second authority, unless one waits already. It needs no old key. */
    public void addSuccessor() throws IOException {
        if (certificates().size() == 1) {
            append(listed(), subject + " " + Instant.now().getEpochSecond(), NEXT_KEY_FILE);
        } else if (!successorWaits()) {
            throw new ConfigException(
                    "the last new authority signs already; finish that change with: clickledger certificates drop-ca");
        }
    }

    /** Any old key is gone after this. */
    public void signWithNewest() throws IOException {
        if (successorWaits()) {
            Durable.move(adminDir.resolve(NEXT_KEY_FILE), adminDir.resolve(KEY_FILE));
        }
    }

    public void dropAllButNewest() throws IOException {
        List<X509Certificate> own = certificates();
        List<X509Certificate> kept = new ArrayList<>(listed());
        kept.removeIf(each -> own.contains(each) && !each.equals(own.getLast()));
        signWithNewest();
        writePem(listFile(), kept);
    }

    /** Writes whom a node is to trust into its configuration folder. */
    public void writeTrust(Path configDir) throws IOException {
        writePem(configDir.resolve(Certificates.AUTHORITY_FILE), certificates());
    }

    /** Writes a new key for a node, its certificate and the authority's into the node's configuration folder. */
    public void issue(Path configDir, String host) throws IOException {
        X509Certificate certificate = signer();
        X500Name issuer =
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        PrivateKey key = readKey();
        // Clients compare without an address's brackets or a name's final dot.
        String bare = host.replaceAll("[\\[\\]]|\\.$", "");
        GeneralName name = new GeneralName(IPAddress.isValid(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder draft = draft(issuer, new X500Name("CN=clickledger node"), keys)
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(new JcaX509CertificateHolder(certificate)));
            writePem(configDir.resolve(Certificates.KEY_FILE), List.of(new JcaPKCS8Generator(keys.getPrivate(), null)));
            writePem(configDir.resolve(Certificates.CERTIFICATE_FILE), List.of(sign(draft, key)));
            writeTrust(configDir);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the certificate of " + host + ": " + e.getMessage(), e);
        }
    }

    /** A key whose certificate a crash has kept off the list counts for nothing. */
    private boolean successorWaits() {
        return certificates().size() > 1 && Files.exists(adminDir.resolve(NEXT_KEY_FILE));
    }

    private void append(List<X509Certificate> before, String newSubject, String keyFile) throws IOException {
        try {
            KeyPair keys = newKeys();
            X500Name name = new X500Name(newSubject);
            X509v3CertificateBuilder draft = draft(name, name, keys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            List<Object> all = new ArrayList<>(before);
            all.add(sign(draft, keys.getPrivate()));
            writePem(adminDir.resolve(keyFile), List.of(new JcaPKCS8Generator(keys.getPrivate(), null)));
            writePem(listFile(), all);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the certificate authority: " + e.getMessage(), e);
        }
    }

    private Path listFile() {
        return adminDir.resolve(Certificates.AUTHORITY_FILE);
    }

    private List<X509Certificate> listed() {
        return PemFile.read(listFile()).certificates();
    }

    private PrivateKey readKey() throws IOException {
        Path file = adminDir.resolve(KEY_FILE);
        if (!Files.exists(file)) {
            throw new ConfigException(
                    "no such file: " + file + "; if it is lost, see docs/runbooks.md#a-new-certificate-authority");
        }
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            if (parser.readObject() instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
            throw new ConfigException(file + " holds no key");
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        // Valid from a year back, so that a client whose clock is behind accepts it.
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, new SecureRandom()),
                        Date.from(now.minus(Duration.ofDays(365))),
                        Date.from(now.plus(LIFETIME)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws OperatorCreationException {
        return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    }

    private static void writePem(Path file, List<?> contents) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object content : contents) {
                writer.writeObject(content);
            }
        }
        Durable.replace(file, text.toString().getBytes(US_ASCII));
    }
}
