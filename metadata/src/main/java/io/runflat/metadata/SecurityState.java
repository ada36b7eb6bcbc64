package io.runflat.metadata;

import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.metadata.security.SecurityImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The security part of a {@link MetadataState}, with the same owner. */
public final class SecurityState {
    static final int MAX_DELETED_USER_COUNT = 10_000;

    private final SortedSet<Acl> acls = new TreeSet<>();
    private final SortedMap<ScramCredential.Key, ScramCredential> credentials = new TreeMap<>();
    private final SortedMap<QuotaKey, Long> quotas = new TreeMap<>();

    /** In the order of their last deletion. */
    private final SequencedSet<String> deletedUsers = new LinkedHashSet<>();

    /** The deletion of such a user is never evicted, since it disables the bootstrap password. */
    private final SortedSet<String> bootstrapUsers = new TreeSet<>();

    private boolean mayLackDeletedUsers;
    private SecurityImage lastImage = SecurityImage.EMPTY;
    private boolean aclsChanged;
    private boolean credentialsChanged;
    private boolean quotasChanged;

    public void addAcl(Acl acl) {
        aclsChanged |= acls.add(acl);
    }

    public void removeAcl(Acl acl) {
        aclsChanged |= acls.remove(acl);
    }

    public void setCredential(ScramCredential.Key key, @Nullable ScramCredential credential) {
        credentials.compute(key, (_, _) -> credential);
        if (credential == null) {
            deletedUsers.addLast(key.user());
            if (deletedUsers.size() > MAX_DELETED_USER_COUNT) {
                deletedUsers.stream()
                        .filter(user -> !bootstrapUsers.contains(user))
                        .findFirst()
                        .ifPresent(deletedUsers::remove);
            }
        }
        credentialsChanged = true;
    }

    public void addBootstrapUser(String user) {
        bootstrapUsers.add(user);
    }

    public boolean isBootstrapUser(String user) {
        return bootstrapUsers.contains(user);
    }

    /** {@code clusterVersion} is the one at which the cluster was formed, or null for one below 4. */
    public void setFormationVersion(@Nullable Integer clusterVersion) {
        mayLackDeletedUsers = clusterVersion == null || clusterVersion < ClusterVersion.BOOTSTRAP_USERS;
    }

    public void setQuota(QuotaKey key, @Nullable Long rate) {
        quotas.compute(key, (_, _) -> rate);
        quotasChanged = true;
    }

    /** Returns the records that rebuild this state. */
    public List<MetadataRecord> createRecords() {
        List<MetadataRecord> records = new ArrayList<>();
        acls.forEach(acl -> records.add(new MetadataRecord.AclAddition(acl)));
        bootstrapUsers.forEach(user -> records.add(new MetadataRecord.BootstrapUser(user)));
        deletedUsers.forEach(user -> records.add(
                new MetadataRecord.Credential(new ScramCredential.Key(user, ScramMechanism.SHA_256), null)));
        credentials.forEach((key, credential) -> records.add(new MetadataRecord.Credential(key, credential)));
        quotas.forEach((key, rate) -> records.add(new MetadataRecord.Quota(key, rate)));
        return records;
    }

    /**
     * Returns the records that restore what a snapshot of 0.2.0 omits: the deleted users, and the revision and creation
     * version of a credential. They must be in one log entry, because a credential that was created again follows its
     * deletion.
     */
    public List<MetadataRecord> createUpgradeRecords() {
        return createRecords().stream()
                .filter(record -> record instanceof MetadataRecord.Credential change && isUpgradeRecord(change))
                .toList();
    }

    private boolean isUpgradeRecord(MetadataRecord.Credential change) {
        ScramCredential credential = change.credential();
        return deletedUsers.contains(change.key().user())
                || (credential != null && (credential.revision() != null || credential.creationVersion() != null));
    }

    public SecurityImage createImage() {
        lastImage = new SecurityImage(
                aclsChanged ? new AclSet(acls) : lastImage.acls(),
                credentialsChanged
                        ? Collections.unmodifiableSortedMap(new TreeMap<>(credentials))
                        : lastImage.credentials(),
                quotasChanged ? Collections.unmodifiableSortedMap(new TreeMap<>(quotas)) : lastImage.quotas(),
                credentialsChanged
                        ? Collections.unmodifiableSet(new LinkedHashSet<>(deletedUsers))
                        : lastImage.deletedUsers(),
                mayLackDeletedUsers);
        aclsChanged = false;
        credentialsChanged = false;
        quotasChanged = false;
        return lastImage;
    }

    public SortedSet<Acl> getAcls() {
        return Collections.unmodifiableSortedSet(acls);
    }

    public @Nullable ScramCredential findCredential(ScramCredential.Key key) {
        return credentials.get(key);
    }

    /** Returns the user's credential with the highest revision. */
    public Optional<ScramCredential> findNewestCredential(String user) {
        return Arrays.stream(ScramMechanism.values())
                .map(mechanism -> credentials.get(new ScramCredential.Key(user, mechanism)))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(ScramCredential::getRevision));
    }

    public Set<ScramCredential.Key> getCredentialKeys() {
        return Collections.unmodifiableSet(credentials.keySet());
    }

    public @Nullable Long findQuota(QuotaKey key) {
        return quotas.get(key);
    }

    public Set<QuotaKey> getQuotaKeys() {
        return Collections.unmodifiableSet(quotas.keySet());
    }
}
