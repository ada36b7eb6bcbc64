package io.runflat.objectstore;

import java.net.URI;
import java.nio.file.Path;

/**
 * Everything that determines where an {@link S3ObjectStore} connects, and as whom.
 *
 * @param prefix of every key; empty, or with a slash at its end
 */
public record S3Location(URI endpoint, String region, String bucket, String prefix, Path credentialsFile) {}
