package io.runflat.objectstore;

import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.common.store.ObjectStoreException.Reason;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A bucket of an S3-compatible service. It connects only to the configured endpoint: every default of the SDK that
 * consults the environment, a profile, a proxy setting or an instance metadata service is replaced.
 */
public final class S3ObjectStore implements BlockingObjectStore {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long MIN_BYTES_PER_SECOND = 512 << 10;
    private static final int MAX_CONNECTION_COUNT = 64;
    private static final int COPY_BUFFER_BYTES = 64 << 10;

    /** The second attempt covers a connection that the server has closed. All requests are idempotent. */
    private static final int MAX_ATTEMPT_COUNT = 2;

    private final S3Location location;

    /** Created by the first request, so that loading the SDK does not delay the broker's start. */
    private @Nullable S3Client client;

    public S3ObjectStore(S3Location location) {
        this.location = location;
    }

    private synchronized S3Client getClient() {
        if (client == null) {
            client = S3Client.builder()
                    .endpointOverride(location.endpoint())
                    .region(Region.of(location.region()))
                    .credentialsProvider(this::readCredentials)
                    .defaultsMode(DefaultsMode.STANDARD)
                    .forcePathStyle(true)
                    .dualstackEnabled(false)
                    .fipsEnabled(false)
                    .disableS3ExpressSessionAuth(true)
                    .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .addPlugin(LegacyMd5Plugin.create())
                    .overrideConfiguration(override -> override.defaultProfileFile(
                                    ProfileFile.aggregator().build())
                            .apiCallTimeout(TIMEOUT)
                            .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                    .maxAttempts(MAX_ATTEMPT_COUNT)
                                    .build()))
                    .httpClientBuilder(Apache5HttpClient.builder()
                            .maxConnections(MAX_CONNECTION_COUNT)
                            .socketTimeout(TIMEOUT)
                            .expectContinueEnabled(false)
                            .proxyConfiguration(ProxyConfiguration.builder()
                                    .useSystemPropertyValues(false)
                                    .useEnvironmentVariableValues(false)
                                    .build()))
                    .build();
        }
        return client;
    }

    /** Runs for each request, so a replaced file applies at once. */
    private AwsCredentials readCredentials() {
        try {
            CredentialsFile keys = CredentialsFile.readFile(location.credentialsFile());
            return keys.sessionToken() == null
                    ? AwsBasicCredentials.create(keys.accessKeyId(), keys.secretAccessKey())
                    : AwsSessionCredentials.create(keys.accessKeyId(), keys.secretAccessKey(), keys.sessionToken());
        } catch (IOException e) {
            throw SdkClientException.create(e.getMessage());
        }
    }

    @Override
    public void putObject(String key, ByteBuffer data) throws ObjectStoreException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteBufInputStream(Unpooled.wrappedBuffer(data)),
                data.remaining(),
                "application/octet-stream");
        sendRequest(s3 -> s3.putObject(
                request -> request.bucket(location.bucket())
                        .key(location.prefix() + key)
                        // A bucket with Object Lock rejects a PUT without a checksum.
                        .contentMD5(computeMd5(data))
                        .overrideConfiguration(override -> override.apiCallTimeout(computeTimeout(data))),
                body));
    }

    private static String computeMd5(ByteBuffer data) {
        try {
            return Md5Utils.md5AsBase64(new ByteBufInputStream(Unpooled.wrappedBuffer(data)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException {
        int length = target.remaining();
        long responseBytes = sendRequest(s3 -> s3.<Long>getObject(
                request -> request.bucket(location.bucket())
                        .key(location.prefix() + key)
                        .range("bytes=" + position + "-" + (position + length - 1))
                        .overrideConfiguration(override -> override.apiCallTimeout(computeTimeout(target))),
                (_, body) -> copyBody(body, target.duplicate())));
        if (responseBytes != length) {
            throw new ObjectStoreException(
                    responseBytes < length ? Reason.NOT_FOUND : Reason.UNAVAILABLE,
                    "The response to a GET of " + length + " bytes at position " + position + " has "
                            + (responseBytes < length ? "only " + responseBytes : "more"));
        }
    }

    /** Returns the size of {@code body}, or any larger number than {@code target} has room for. */
    private static long copyBody(InputStream body, ByteBuffer target) throws IOException {
        byte[] buffer = new byte[Math.min(COPY_BUFFER_BYTES, target.remaining())];
        long totalBytes = 0;
        for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
            totalBytes += count;
            if (count > target.remaining()) {
                break;
            }
            target.put(buffer, 0, count);
        }
        return totalBytes;
    }

    private static Duration computeTimeout(ByteBuffer payload) {
        return TIMEOUT.plusSeconds(payload.remaining() / MIN_BYTES_PER_SECOND);
    }

    @Override
    public List<String> listKeys(String prefix, String startAfterKey) throws ObjectStoreException {
        String fullPrefix = location.prefix() + prefix;
        ListObjectsV2Request request = ListObjectsV2Request.builder()
                .bucket(location.bucket())
                .prefix(fullPrefix)
                .startAfter(startAfterKey.compareTo(prefix) > 0 ? location.prefix() + startAfterKey : null)
                .maxKeys(ObjectStore.MAX_KEY_COUNT)
                .build();
        // A service may return an empty page that is not the last one.
        return sendRequest(s3 -> s3.listObjectsV2Paginator(request).stream()
                .map(page -> page.contents().stream()
                        .filter(object -> object.key().startsWith(fullPrefix))
                        .map(object -> object.key().substring(location.prefix().length()))
                        .filter(key -> key.compareTo(startAfterKey) > 0)
                        .sorted()
                        .toList())
                .filter(keys -> !keys.isEmpty())
                .findFirst()
                .orElse(List.of()));
    }

    @Override
    public List<String> listChildren(String prefix) throws ObjectStoreException {
        String fullPrefix = location.prefix() + prefix;
        ListObjectsV2Request request = ListObjectsV2Request.builder()
                .bucket(location.bucket())
                .prefix(fullPrefix)
                .delimiter("/")
                .build();
        return sendRequest(s3 -> s3.listObjectsV2Paginator(request).commonPrefixes().stream()
                .map(child -> child.prefix()
                        .substring(fullPrefix.length(), child.prefix().length() - 1))
                .distinct()
                .sorted()
                .toList());
    }

    @Override
    public void deleteObjects(List<String> keys) throws ObjectStoreException {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key ->
                        ObjectIdentifier.builder().key(location.prefix() + key).build())
                .toList();
        List<S3Error> errors = sendRequest(s3 -> s3.deleteObjects(request -> request.bucket(location.bucket())
                        .delete(delete -> delete.objects(objects).quiet(true)))
                .errors());
        for (S3Error error : errors) {
            if (!"NoSuchKey".equals(error.code())) {
                throw convertError(0, String.valueOf(error.code()));
            }
        }
    }

    private <T> T sendRequest(Function<S3Client, T> request) throws ObjectStoreException {
        try {
            return request.apply(getClient());
        } catch (S3Exception e) {
            throw convertError(
                    e.statusCode(), String.valueOf(e.awsErrorDetails().errorCode()));
        } catch (RuntimeException e) {
            // An invalid response can also cause exceptions other than the SDK's.
            throw new ObjectStoreException(
                    Reason.UNAVAILABLE,
                    "No valid response from remote.storage.endpoint=" + location.endpoint() + ": " + e.getMessage(),
                    e);
        }
    }

    /** The service's message is omitted, because it can quote the request's signature. */
    private ObjectStoreException convertError(int statusCode, String errorCode) {
        String error = errorCode.replaceAll("\\W", "") + " (HTTP " + statusCode + ")";
        return switch (errorCode) {
            case "NoSuchKey", "InvalidRange" -> new ObjectStoreException(Reason.NOT_FOUND, error);
            case "NoSuchBucket", "InvalidBucketName" ->
                new ObjectStoreException(
                        Reason.MISCONFIGURED,
                        "The service has no bucket " + location.bucket() + "; check remote.storage.url: " + error);
            case "PermanentRedirect", "AuthorizationHeaderMalformed", "IllegalLocationConstraintException" ->
                new ObjectStoreException(
                        Reason.MISCONFIGURED,
                        "The bucket is not in remote.storage.region=" + location.region()
                                + " at remote.storage.endpoint=" + location.endpoint() + ": " + error);
            case "AccessDenied", "InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidToken" ->
                new ObjectStoreException(
                        Reason.MISCONFIGURED,
                        "The keys in remote.storage.credentials.file=" + location.credentialsFile()
                                + " are rejected for bucket " + location.bucket() + " of remote.storage.url: " + error);
            default ->
                new ObjectStoreException(
                        statusCode == 403 || errorCode.startsWith("KMS") ? Reason.MISCONFIGURED : Reason.UNAVAILABLE,
                        "remote.storage.endpoint=" + location.endpoint() + " responded with " + error);
        };
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }
}
