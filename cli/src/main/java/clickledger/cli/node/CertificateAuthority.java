package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.cluster.net.Certificates;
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
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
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
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. Its key stays with the operator, who needs it to add a node. */
final class CertificateAuthority {
    private static final String KEY_FILE = "ca.key";
    private static final Duration LIFETIME = Duration.ofDays(20 * 365);
    private static final int SERIAL_BITS = 127;

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    static void create(Path adminDir, String clusterId) throws IOException {
        try {
            KeyPair keys = newKeys();
            X500Name name = new X500Name("CN=clickledger " + clusterId);
            X509v3CertificateBuilder draft = draft(name, name, keys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            X509CertificateHolder certificate = sign(draft, keys.getPrivate());
            writePem(adminDir.resolve(KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
            writePem(adminDir.resolve(Certificates.AUTHORITY_FILE), certificate);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the certificate authority: " + e.getMessage(), e);
        }
    }

    static CertificateAuthority read(Path adminDir) throws IOException {
        return new CertificateAuthority(
                (X509CertificateHolder) readPem(adminDir.resolve(Certificates.AUTHORITY_FILE)),
                new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(adminDir.resolve(KEY_FILE))));
    }

    /** Writes a new key for a node, its certificate and the authority's into the node's configuration folder. */
    void issue(Path configDir, String host) throws IOException {
        // Clients compare without an address's brackets or a name's final dot.
        String bare = host.replaceAll("[\\[\\]]|\\.$", "");
        GeneralName name = new GeneralName(IPAddress.isValid(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder draft = draft(certificate.getSubject(), new X500Name("CN=clickledger node"), keys)
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate));
            writePem(configDir.resolve(Certificates.KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
            writePem(configDir.resolve(Certificates.CERTIFICATE_FILE), sign(draft, key));
            writePem(configDir.resolve(Certificates.AUTHORITY_FILE), certificate);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the certificate of " + host + ": " + e.getMessage(), e);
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

    private static void writePem(Path file, Object content) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        Durable.replace(file, text.toString().getBytes(US_ASCII));
    }

    private static Object readPem(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            return parser.readObject();
        }
    }
}
