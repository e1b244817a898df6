package clickledger.cluster.blob;

import clickledger.cluster.config.BucketUrl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Sets up the S3 client for a URL. Unless that asks for the machine's role, it talks to the bucket alone. */
final class S3Clients {
    private S3Clients() {}

    static S3Client open(BucketUrl url, AwsCredentialsProvider keys) {
        String region = Stream.of(url.region(), System.getenv("AWS_REGION"), "us-east-1")
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        return S3Client.builder()
                .credentialsProvider(keys)
                .region(Region.of(region))
                .endpointOverride(url.endpoint())
                .forcePathStyle(url.endpoint() != null)
                .defaultsMode(DefaultsMode.STANDARD)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(3))
                        .socketTimeout(Duration.ofSeconds(20)))
                // The socket's timeout doesn't cover a write that the other end has stopped reading.
                .overrideConfiguration(calls ->
                        calls.apiCallAttemptTimeout(Duration.ofMinutes(2)).addExecutionInterceptor(new NoWebPages()))
                .build();
    }

    static RenewableKeys credentials(BucketUrl url) throws IOException {
        try {
            AwsCredentialsProvider provider = switch (url.credentials()) {
                case null ->
                    AwsCredentialsProviderChain.of(
                            EnvironmentVariableCredentialsProvider.create(),
                            ProfileCredentialsProvider.builder()
                                    .profileFile(ProfileFile::defaultProfileFile)
                                    .build());
                case BucketUrl.ROLE ->
                    AwsCredentialsProviderChain.of(
                            ContainerCredentialsProvider.create(), InstanceProfileCredentialsProvider.create());
                case String file ->
                    ProfileCredentialsProvider.builder()
                            .profileFile(() -> read(Path.of(file)))
                            .profileName("default")
                            .build();
            };
            RenewableKeys keys = new RenewableKeys(provider);
            keys.resolveCredentials();
            return keys;
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        } catch (SdkException e) {
            throw new IOException(
                    "no credentials for " + url + " were found. "
                            + switch (url.credentials()) {
                                case null ->
                                    "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add credentials=FILE or credentials=role to the URL";
                                case BucketUrl.ROLE -> "This machine or container has no role";
                                case String file ->
                                    file + " needs aws_access_key_id and aws_secret_access_key under [default]";
                            },
                    e);
        }
    }

    /** It is read for each call, since short-lived keys are renewed in it. */
    private static ProfileFile read(Path file) {
        try {
            return ProfileFile.builder()
                    .type(ProfileFile.Type.CREDENTIALS)
                    .content(Files.readString(file).replace("\uFEFF", ""))
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the credentials in " + file + ": " + e, e);
        } catch (IllegalArgumentException e) {
            throw SdkException.create(file + " is not a file of credentials", e);
        }
    }
}
