package clickledger.cluster.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clickledger.cluster.config.ConfigException;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file of certificates or a key as it was at one moment, so that what is checked is what is used.
 *
 * @param text null if it could not be read
 */
public record PemFile(Path path, @Nullable String text) {
    private static final int MAX_BYTES = 1 << 20;
    private static final String BEGIN = "-----BEGIN";
    private static final Pattern END = Pattern.compile("-----END [A-Z0-9 ]+-----");

    /** Netty's reader, which passes over a key in the same file as the JDK's does not, is for its subclasses alone. */
    private abstract static class Reader extends SslContext {
        static X509Certificate[] certificates(InputStream pem) throws CertificateException {
            return toX509Certificates(pem);
        }

        static PrivateKey key(InputStream pem) throws GeneralSecurityException, IOException {
            return toPrivateKey(pem, null);
        }
    }

    public static PemFile read(Path path) {
        try (InputStream file = Files.newInputStream(path)) {
            return new PemFile(path, new String(file.readNBytes(MAX_BYTES), ISO_8859_1));
        } catch (IOException _) {
            return new PemFile(path, null);
        }
    }

    /** At least one. */
    public List<X509Certificate> certificates() {
        InputStream pem = open();
        try {
            return List.of(Reader.certificates(pem));
        } catch (CertificateException | RuntimeException e) {
            throw new ConfigException("cannot read a certificate from " + path + ": " + e.getMessage());
        }
    }

    PrivateKey key() {
        InputStream pem = open();
        try {
            return Reader.key(pem);
        } catch (GeneralSecurityException | IOException | RuntimeException _) {
            throw new ConfigException("cannot read a key from " + path + "; it must be PKCS #8, with no password");
        }
    }

    /** The reader passes over a last part that is cut off, and gives those before it. */
    boolean isCutOff() {
        if (text == null) {
            return false;
        }
        String lastLine = text.substring(text.lastIndexOf('\n') + 1);
        int lastPart = text.lastIndexOf(BEGIN);
        return (!lastLine.isEmpty() && BEGIN.startsWith(lastLine))
                || (lastPart >= 0 && !END.matcher(text).find(lastPart));
    }

    /** The text may be a secret. */
    @Override
    public String toString() {
        return path.toString();
    }

    private InputStream open() {
        if (text == null) {
            throw new ConfigException("cannot read " + path);
        }
        return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
    }
}
