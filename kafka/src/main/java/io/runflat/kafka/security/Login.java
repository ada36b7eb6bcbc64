package io.runflat.kafka.security;

import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.SecurityImage;
import org.jspecify.annotations.Nullable;

/**
 * The credential with which a session has authenticated.
 *
 * @param creationVersion see {@link ScramCredential#creationVersion}
 */
record Login(
        ScramCredential.Key key,
        boolean usesBootstrapPassword,
        @Nullable Long creationVersion) {
    /**
     * Returns whether the credential was deleted, also if it was created again. A change of its password revokes
     * nothing.
     */
    boolean isRevoked(SecurityImage image) {
        if (usesBootstrapPassword) {
            return image.deletedUsers().contains(key.user());
        }
        ScramCredential current = image.credentials().get(key);
        return current == null
                || (current.creationVersion() != null
                        && !current.creationVersion().equals(creationVersion));
    }
}
