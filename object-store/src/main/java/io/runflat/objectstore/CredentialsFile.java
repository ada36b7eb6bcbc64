package io.runflat.objectstore;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an S3 account, from a properties file.
 *
 * @param sessionToken only temporary credentials have one
 */
public record CredentialsFile(
        String accessKeyId,
        String secretAccessKey,
        @Nullable String sessionToken) {
    /** @throws IOException with a message that has no part of the file's content */
    public static CredentialsFile readFile(Path file) throws IOException {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(file)) {
            properties.load(input);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(
                    "Cannot read remote.storage.credentials.file=" + file + ": "
                            + e.getClass().getSimpleName(),
                    e);
        }
        String token = properties.getProperty("aws_session_token", "").strip();
        return new CredentialsFile(
                getRequiredValue(file, properties, "aws_access_key_id"),
                getRequiredValue(file, properties, "aws_secret_access_key"),
                token.isEmpty() ? null : token);
    }

    private static String getRequiredValue(Path file, Properties properties, String name) throws IOException {
        String value = properties.getProperty(name, "").strip();
        if (value.isEmpty()) {
            throw new IOException("remote.storage.credentials.file=" + file + " has no line " + name + "=VALUE");
        }
        return value;
    }

    @Override
    public String toString() {
        return "credentials";
    }
}
