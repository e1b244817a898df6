package clickledger.cluster.blob;

import clickledger.cluster.config.BucketUrl;
import java.io.IOException;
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

    static S3Client open(BucketUrl url) throws IOException {
        String region = Stream.of(url.region(), System.getenv("AWS_REGION"), "us-east-1")
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        return S3Client.builder()
                .credentialsProvider(credentials(url))
                .region(Region.of(region))
                .endpointOverride(url.endpoint())
                .forcePathStyle(url.endpoint() != null)
                .defaultsMode(DefaultsMode.STANDARD)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(3))
                        .socketTimeout(Duration.ofSeconds(20)))
                // The socket's timeout doesn't cover a write that the other end has stopped reading.
                .overrideConfiguration(calls -> calls.apiCallAttemptTimeout(Duration.ofMinutes(2)))
                .build();
    }

    private static AwsCredentialsProvider credentials(BucketUrl url) throws IOException {
        try {
            AwsCredentialsProvider provider = switch (url.credentials()) {
                case null ->
                    AwsCredentialsProviderChain.of(
                            EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
                case BucketUrl.ROLE ->
                    AwsCredentialsProviderChain.of(
                            ContainerCredentialsProvider.create(), InstanceProfileCredentialsProvider.create());
                case String file -> fromFile(Path.of(file));
            };
            provider.resolveCredentials();
            return provider;
        } catch (SdkException | IllegalArgumentException e) {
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

    private static AwsCredentialsProvider fromFile(Path file) throws IOException {
        String content;
        try {
            content = Files.readString(file).replace("\uFEFF", "");
        } catch (IOException e) {
            throw new IOException("cannot read the credentials in " + file + ": " + e, e);
        }
        return ProfileCredentialsProvider.builder()
                .profileFile(ProfileFile.builder()
                        .type(ProfileFile.Type.CREDENTIALS)
                        .content(content)
                        .build())
                .profileName("default")
                .build();
    }
}
