package io.runflat.server.config;

import static io.runflat.server.config.Role.BROKER;

import io.runflat.objectstore.BlockingObjectStore;
import io.runflat.objectstore.CredentialsFile;
import io.runflat.objectstore.DirectoryObjectStore;
import io.runflat.objectstore.S3Location;
import io.runflat.objectstore.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of {@link Settings} for tiered storage. */
final class RemoteStoreSettings {
    private static final Pattern S3_URL =
            Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w-][\\w.-]{0,99}){0,8})/?");
    private static final Pattern ENDPOINT_URL = Pattern.compile("https?://([\\w.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?/?");
    private static final String FILE_SCHEME = "file://";

    static final Setting<String> URL = define(
            "remote.storage.url",
            createFormat(
                    "s3://BUCKET, s3://BUCKET/PREFIX or file:///DIRECTORY",
                    text -> S3_URL.matcher(text).matches() || text.startsWith(FILE_SCHEME + "/")),
            null,
            "The object store of [tiered topics](../concepts/tiered-storage.md). The same on every broker.");
    static final Setting<String> ENDPOINT = define(
            "remote.storage.endpoint",
            createFormat(
                    "https://HOST, optionally with :PORT, or the same with http",
                    text -> ENDPOINT_URL.matcher(text).matches()
                            && URI.create(text).getHost() != null),
            null,
            "The S3 service. Required for an `s3://` store.");
    static final Setting<String> REGION = define(
            "remote.storage.region",
            createFormat("a region such as eu-west-1", text -> text.matches("[A-Za-z0-9-]{1,63}")),
            "us-east-1",
            "The bucket's region.");
    static final Setting<Path> CREDENTIALS_FILE = define(
            "remote.storage.credentials.file",
            ValueFormat.PATH,
            null,
            "Has `aws_access_key_id`, `aws_secret_access_key` and optionally `aws_session_token`. Read for each request. Required for an `s3://` store.");
    static final Setting<Long> MEMORY_BYTES = define(
            "remote.storage.memory.bytes",
            ValueFormat.createLongRange(32 << 20, Long.MAX_VALUE),
            null,
            "Memory for uploads and remote reads. Default: 1/16 of the memory, from 32 MiB to 512 MiB.");

    private RemoteStoreSettings() {}

    static List<Setting<?>> getAllSettings() {
        return List.of(URL, ENDPOINT, REGION, CREDENTIALS_FILE, MEMORY_BYTES);
    }

    /** Returns a store that has not been accessed yet, or null if {@code values} name none. */
    static @Nullable BlockingObjectStore createStore(SettingValues values) {
        String url = values.findValue(URL).orElse("");
        Matcher s3Url = S3_URL.matcher(url);
        for (Setting<?> setting : List.of(ENDPOINT, CREDENTIALS_FILE)) {
            if (values.findValue(setting).isPresent() != s3Url.matches()) {
                throw values.createConflict(
                        setting,
                        s3Url.matches()
                                ? "an s3:// store has no default for it"
                                : "it needs remote.storage.url=s3://BUCKET");
            }
        }
        if (!s3Url.matches()) {
            return url.isEmpty()
                    ? null
                    : createDirectoryStore(
                            values, Path.of(url.substring(FILE_SCHEME.length())).normalize());
        }
        try {
            CredentialsFile.readFile(values.getValue(CREDENTIALS_FILE));
        } catch (IOException e) {
            throw new ConfigException(String.valueOf(e.getMessage()), e);
        }
        return new S3ObjectStore(new S3Location(
                URI.create(values.getValue(ENDPOINT)),
                values.getValue(REGION),
                s3Url.group(1),
                (s3Url.group(2) + "/").substring(1),
                values.getValue(CREDENTIALS_FILE)));
    }

    private static BlockingObjectStore createDirectoryStore(SettingValues values, Path directory) {
        if (values.findValue(Settings.LOG_DIRS).orElse(List.of()).stream().anyMatch(directory::startsWith)) {
            throw values.createConflict(URL, "the store must not be inside log.dirs");
        }
        return new DirectoryObjectStore(directory);
    }

    private static ValueFormat<String> createFormat(String description, Predicate<String> isValid) {
        return new ValueFormat<>(description, text -> {
            if (!isValid.test(text)) {
                throw new IllegalArgumentException();
            }
            return text;
        });
    }

    private static <T> Setting<T> define(
            String name, ValueFormat<T> format, @Nullable String defaultValue, String documentation) {
        return new Setting<>(name, BROKER, format, false, defaultValue, documentation);
    }
}
